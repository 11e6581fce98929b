# The lowest rendition waited for the rest of its bundle

- **Found by** a model, in a trace of `TestViewersDoNotStarveIngestOfBandwidth`, which counts gaps only from 8 s after the flood's start.
- **Symptom.** Three gaps in 160p30 in the first seconds of the flood, in two runs of four. Each bundle was encoded 2 to 3.5 s after the save, and its upload then took 2.5 to 3.8 s.
- **Cause.** Pacing needs about 3 s to free the link. The lowest rendition is the first 4% of an upload, but the server stored nothing before it had the whole body.
- **Fix.** The server reads and validates the lowest rendition first. If the rest takes over 100 ms, it delivers that one meanwhile. A fast upload still has one commit, and the protocol is unchanged.
- **Cost.** Waiting results take up to an eighth of the buffers. Beyond that, and for slices that are forwarded after a failover, the body is read whole. An upload that breaks off after the early delivery gets 503 instead of 400.
- **Rejected.** Reading every result separately: the spool could not evict the complete parts of a stalled upload.
- **Test.** `TestLowestRenditionDoesNotWaitForTheRestOfItsBundle`.
