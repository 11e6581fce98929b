# The next stream discarded the end of a cleanly ended one

**Found by** an independent test of publishing clients, by a model.

**Symptom.** FFmpeg sent files one after another over SRT. With a latency of 2 s, 303 to 307 of 330 frames of the first were saved; with 3 s and a clip of 3 s, none.

**Cause.** A new connection stopped the channel's previous one at once, also while SRT still held packets that had arrived before the shutdown message.
A replaced stream was also not allowed to save index 0, and its tail raced with the successor's first segment and with the query for the timestamps to continue.

**Fix in 0.3.** The streams of a channel on one server are ordered (`ingest/succession.go`). A stream builds its first segment only after its predecessors have finished.
A replaced stream is read for another 0.5 s, not counting waits for the cluster, because its end may be in the socket. If it has ended cleanly by then, it is saved whole.
A successor's arrival revision is no lower than its predecessor's, so the owner accepts both in this order.

**Cost.** A takeover disconnects the old publisher 0.5 s later. A channel has at most four streams on a server,
which bounds their memory; a fifth waits up to 10 s and then gets 503.

**SRT on different servers.** A clean end [no longer waits for the latency](replaced-srt-caller-stays-connected.md). With latencies of 6 to 20 s and the next stream on another server,
five clips had lost 1 to 14 s; now none loses a frame (`TestCleanEndDoesNotWaitForTheLatency`).

**Streams on different servers** were not ordered, so a paced, silent or partitioned end was lost. In 0.4.0 the owner orders all of them by their [sessions](../publish-sessions.md), which replace the mechanism above.
A successor waits while its predecessor's server reports and saves. After 2 s without a report, that server may have crashed, so the successor starts, and the predecessor gets 410.
Waiting longer would freeze the viewers of every crash, and listing the end later would put it behind newer media.

**Tests.** `TestCleanlyEndedStreamIsSavedBeforeItsSuccessor`, `TestCleanlyEndedStreamIsSavedBeforeItsSuccessorOnAnotherServer`, `TestMoreStreamsThanAChannelMayHaveAreSavedInOrder`.
