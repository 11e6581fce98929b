# The lowest rendition waits for the rest of its bundle (open)

**Found by** a model, in a trace of `TestViewersDoNotStarveIngestOfBandwidth`, which counts gaps only from 8 s after the flood's start.

**How it shows.** Three gaps in 160p30 in the first seconds of the flood, in two runs of four. Each bundle was encoded 2 to 3.5 s after the save, and its upload then took 2.5 to 3.8 s. The second attempts had to fetch the source over the same link.

**Cause.** Pacing needs about 3 s to free the link. It follows the latency of writes, so a server that receives no complete upload measures nothing; one went on sending for 1.2 s more, and the slowest source took 6.3 s.
The lowest rendition is the first 4% of an upload, but the server stores nothing before it has the whole body.

**Not changed.** The scheduler, the spool and the receipt all treat a bundle as one delivery, and splitting it was not attempted. Pacing at the lowest rate from the first sign of congestion would save about 0.6 s by that trace, and throttle viewers for half a minute after each false sign.

**Test.** `TestLowestRenditionDoesNotWaitForTheRestOfItsBundle` is expected to fail.
