# Fixed timeouts restarted transfers that made progress

**Found by** a model that [traced `TestSaturatedLinkShedsRenditions`](overload-tests-fail.md), and another that then read the timeouts of all other transfers of segments.

**How it showed.** An owner's read of a source failed after 3 s, its repetition queued behind the abandoned bytes, and the lowest rendition had a gap.
An object that needed more than 5 s on a link could be neither read nor repaired over it.

**Cause.** Five timeouts measured a whole transfer instead of its silence: a fetch's, a repair's, and a stream's for receiving, for sending and for a response.
Every read of more than 1 s was also hedged, so a full link carried most inputs twice.

**Fix.**

- A payload fails after 5 s without a byte. A sender counts the draining of its socket as progress.
- A fetch continues while a slow response advances on one of its streams, and a read still waits for it. At each extension it asks the servers again that have failed.
  A server that is slow or has no quorum still gives up after 3 s.
- The limit of 1 s on the hedge delay applies only to silence.
- Repair's timeout ends 1 s after the answer to a query that follows the put. One failure no longer cancels the other puts in transit.
- A cancellation that has waited for 4 s no longer fails its call. The call's response was then unknown, which ended the stream with all its transfers.

**Left as they are.** A worker's 8 s per request exceed every job's deadline. The 30 s for a viewer or an upload bound the memory of an untrusted client. `push` already measures progress.
A write still fails after 6 s: a link that needs longer for a segment of 4 s cannot carry the stream, and the failure sends the publisher to another server.

**What failed.** The longer reads alone: one of four traced runs still had two gaps. That needed [the owner's copy](avoided-owner-lacks-source.md).

**Cost.** While reads take more than 250 ms on average, a holder that sends slowly is hedged after up to 3 s instead of 1 s. Each end of a stream makes one more system call per second.

**Tests.** `TestInputThatArrivesSlowlyIsRead`, `TestSlowReadsOutlastTheStreamTimeout`, `TestOverdueCancellationFailsNoOtherCall`, `TestUniformlySlowReadsAreHedgedOnlyAfterSilence` and `TestRepairOverASlowLinkSendsEachObjectOnce`. `TestSlowReadEndsAfterAFault` checks the remaining limits.
Their simulated link now delivers 16 KiB at a time. It used to be silent and then deliver a whole object, like a paused peer.
