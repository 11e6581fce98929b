# Viewers' reads from peers starve the workers of their inputs

**Found by** `TestViewersDoNotStarveIngestOfBandwidth`, and traced by a model with a build that logged each step of every job and each fetch.

**How it showed.** 38 and 11 gaps in 160p30, of about 835, more towards the end of a run. In each traced gap, the workers' requests for the source waited in the server's read until the deadline.

**Cause.** Four things together.

- Since the fix for [invented segments](invented-segments.md), a viewer's segment was read before its pacing. Fetches from peers rose to 27 MB/s and disk reads to 63 MB/s, twice what they are now. Release 0.3.0 paced first, but has the other three.
- A get that had timed out or was hedged stayed in the peer's queue. Once that was 3 s long, every fetch timed out and was repeated: 413 of 413 in the last 8 s.
- That queue had no bound. Buffers in use reached 200 of 256 MB, and reads from the local disk failed too.
- Workers' inputs waited in the same queue, and joined the viewers' fetches.

Commit 5a9045b is not a cause: its queue for the cores never exceeded 3 ms.

**Fix.** While pacing is active, a holder confirms the segment's size, and the read follows the wait. A fetch that ends cancels its gets. Queued responses hold at most a quarter of the buffers, or half for inputs. Inputs have their own stream.

**What failed.** The separate stream alone: 37 and 14 gaps, now from the exhausted memory.

**Cost.** A connection more per peer. A paced request for a remote segment takes another round trip. A source that the owner does not hold may be fetched twice. A server of 0.3.0 ignores the cancellations.

**Tests.** `TestViewersReadsOnAFullLinkDelayNoInputAndHoldBoundedMemory`, which fails without any one of the last three changes, and `TestPacedSegmentIsReadOnlyAfterItsWait`.
