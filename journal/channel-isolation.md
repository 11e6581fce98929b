# One channel cannot hurt another

## Problem

Three reproductions on release 0.2.3 had one cause: a shared resource was granted on the publisher's word, and nothing was counted per channel.

| Publisher | Resource | Effect on others |
| --- | --- | --- |
| 400 slow uploads of 3 MB | Buffers, reserved for `Content-Length` | An RTMP stream was disconnected |
| FFmpeg without `-re` | Workers: 21 times real time, and the scheduler exempted the lowest rendition from its burst rule | 10 of 28 160p30 entries became gaps |
| 0.25 s of media every 20 s | Disk: the window waited for 20 s of media, and held the shard's floor | Disk use kept growing |

Each bound now sits where the whole of the resource's use is visible.

## Worker time and writes: at the owner

Only the owner sees all of a channel's servers and broadcasts. Its media clock (`playlist/rate.go`) allows a lead or a backlog of 5 minutes. A stream that exceeds the lead is
read more slowly, so FFmpeg without `-re` becomes a playable real-time channel. A segment counts for at least the time that its bytes take at the bitrate limit, which closes the gap that short segments had.

An allowance that large is a burst of 75 segments or more, so the shard dispatches three of a channel's segments at a time (`shard/jobs.go`). They were not measured separately.
With both, 0 of 34 160p30 entries were gaps in each of three runs on idle 8-core machines. One run on a 32-core machine at a load average of 400 had 6 of 59.

| Not chosen | Why |
| --- | --- |
| A lead of three segments, and no job limit | A broadcast that starts with a backlog would stay behind by it for ever. |
| A lead of 60 s | Built first. It refused a script that uploads 20 segments back to back, which harms nobody once jobs are limited. |
| Catch up at twice real time | It delays every recovery, and each 429 costs a numbered publisher a whole upload. |
| Shed the excess segments' renditions | It breaks the shed order across channels, and wastes idle workers. |
| Pace at the receiving server | A publisher that rotates through the servers gets each one's allowance. |

A waiting job with under 2 s left is dropped. In the scheduler it would expire, which the controller takes for a lack of workers.

## Buffers: at the receiving server

| Option | Verdict |
| --- | --- |
| Limit the uploads per channel | Built (four), but 400 channels with one each pass it. |
| Grow every buffer as bytes arrive | A copy of every source byte, on the path that sets the cost per channel. |
| Reserve, and evict whichever upload lags most | On a saturated link all lag, and retries evict each other for ever. Not built. |
| **Reserve within a budget, and spool beyond it** | Only uploads beyond the budget are copied. Memory costs a client real bytes, and only an upload slower than real time is evicted. |

The owner refuses a duplicate or an early segment after its two copies are written, so a retry loop could still fill disks and links. Those bytes have a token bucket per channel.

400 channels each held one 3 MB upload open for 24 s on one server with default settings, beside eight healthy channels (one run each, on a busy machine):

| The 400 send | Healthy uploads that failed | Server's memory |
| --- | --- | --- |
| 1 kB/s | 0 of 49 | 484 MB |
| 110 kB/s | 0 of 51 | 1,613 MB |
| 2.9 MB, then nothing | 0 of 39 | 1,898 MB |

The spool's limit was 1 GiB, which these runs did not reach. With `storage.memory_limit: 256MiB`, the second case evicted slow uploads and 0 of 52 healthy ones failed.
In the third, healthy uploads got 503 until the stalled ones were 4.5 s old. Until then a stalled upload looks like one on a full link, so this remains.

## Disk: in the window

A segment leaves the window `reconnect_window` + 48 s after its listing, whatever remains. That can leave less than the three target durations of RFC 8216, but only for a publisher whose viewers stall anyway.
Beside eight normal channels, disk use now stays at 336 MB from 140 s on. A floor per channel would keep the window whole, but every server would have to read 30,000 floors instead of 240.

## Limits

A segment under 2 s was measured as 4 s, so 1 s at 200 Mbit/s passed; an encoder set to 49 Mbit/s was refused, because noise made it send 55 with the container. Rates are now measured over at least 1 s, with a fifth of tolerance for the bitrate.

## The limits as built

A listener accepts one connection per 64 KiB of heap. Viewers get 503 beyond half of that or of `limits.connections`, a third of the descriptors, or one request per 128 KiB of heap.
Segments being sent may hold a quarter of the buffers; responses older than 4 s are then cut off.
Beyond three HTTP/2 requests per 256 KiB of heap, a connection may have two, and further ones are reset.

| A publisher that | Gets |
| --- | --- |
| Sends faster than real time | A lead of 5 minutes, then real time: 429, or a stream that is read more slowly. Its status has a warning. |
| Catches up after a pause or an outage | Up to 5 minutes at once, and 128 segments in 24 s. Workers get three segments of the channel at a time; one that waits too long becomes a gap. |
| Uploads in parallel | Four uploads per server, then 429. |
| Sends duplicates or refused segments | 50 Mbit/s of them per server, then 429. |
| Uploads slowly | Incomplete uploads share a quarter of the buffers. Further ones hold only the bytes that have arrived, in at most a quarter of the heap. When that is full, uploads older than 4.5 s get 408; if there are none, newer ones get 503. |
| Sends slower than real time | A shorter playlist: segments leave it `reconnect_window` + 48 s after their listing, so disk use levels off. |
