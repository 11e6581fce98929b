# Gaps, fallbacks and deadlines in HLS

## Problem

HLS has `EXT-X-GAP`, but in the player trials made before this code was written, several players failed or froze on it, and four stalled when a playlist
did not advance for 12 s. Listing another rendition's segment worked in 267 of 270 runs. So every entry needs bytes, and every playlist needs an append within 8 s.

## What that forces

- **A gap depends on the lower renditions.** Its fallback is the nearest lower result, so it cannot be listed while a lower entry is open.
  With independent deadlines a 720p60 gap could be due while 160p30 was still open. Three options:
  1. Wait: breaks the 8 s between appends.
  2. List with the best fallback so far: usually the source, which stalls exactly the viewers who needed a fallback.
  3. Make deadlines monotonic: no rendition's deadline is later than a higher one's.

  Option 3 costs a lower rendition time only after it was slower than a higher one. It is what the code does.
- **Speed shortens the next deadline.** A rendition listed 0.2 s after the save has only 3.7 s for its next segment, because the limit counts from the previous append.
- **Shed entries wait one segment duration.** Listed at once, they would leave the first restored 720p60 job 3.5 s, less than it takes.
- **A result is acknowledged after its commit**, not when the owner accepts it in memory. Otherwise an owner's crash would turn an acknowledged result into a gap.
- **The start of the window is committed.** Derived from a clock, it could move backward after a takeover. It moves by time as well as by count, because a burst of ten
  segments would otherwise push entries out before any client had seen them.
- **Every rendition has an entry for every segment**, also one that is larger than the source (a gap with reason `input`). A resolution change then needs no playlist to appear or vanish.
- **`BANDWIDTH` is read once.** A measured peak is too low while the picture is still, so renditions announce at least their configured rate plus overhead.
- **A timeout does not close a broadcast.** It adds `EXT-X-ENDLIST`, but the next index is still accepted: after a quorum loss of a minute, publishers must be able to continue.

`TestPromisesHoldForAnyResultTimes` draws shed levels and result times, and checks order, fallbacks and both time limits.
