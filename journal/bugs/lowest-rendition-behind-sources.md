# On a full link, the lowest rendition waits behind the sources

**Found by** `TestSaturatedLinkShedsRenditions`, which had a gap in 160p30 in two of three runs, and traced by a model.

**How it showed.** A result was complete at its server 2.4 to 2.6 s after the source's save, and its second copy took another 2.5 s.

**Cause.** Its 29 KB shared a level and a connection with sources of 750 KB, which have more time. A higher level would not pass the bytes that are already in the socket.

**Fix.** The lowest rendition's copies have their own stream to each peer, and their own hedge timer. At a disk they still share the sources' level.

**Cost.** A connection more per peer. Their short latency lowers the mean by which congestion is judged; the slowest source stayed at 3.4 to 3.9 s, against 3.7 to 4.2 s.

**Test.** `TestLowestRenditionPassesTheSourcesOnAFullLink`.
