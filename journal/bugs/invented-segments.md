# Requests for invented segments give real viewers 503

**Found by** independent tests of delivery and of the design, by models.

**How it showed.** Beside 32 connections that asked for a segment of 32 MiB that does not exist, 221 of 239 real requests failed.

**Cause.** The origin charged the size in the URI to its pacer and to its memory limit before it had found the object. Looking for more of the kind found that a real segment counted once for each spelling of its holders, and eight times if joined with itself.

**Fix.** Each object is read, and so verified, before anything is charged. Stored objects count by their key. Joined responses have a limit of their own, so they can refuse only each other.
Signing URIs would avoid the lookup, but change every playlist.

**Cost.** One more cache lookup per segment, and a second fetch if the object leaves the cache while its response is paced.

**Tests.** `TestInventedSegmentsTakeNothingFromViewers`, `TestVariantsOfAStoredSegmentRefuseNoViewer`.
