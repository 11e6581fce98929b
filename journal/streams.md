# Streams

## Problem

A rendition's [parts](parts.md) must be encoded within about a second, on workers that may vanish and may be slower than the source.

## Fed streams against GOP slices

A **stream** is leased at a segment's first part and is sent each further one. A **GOP slice** is leased once the next keyframe is saved, and needs 1.5 s more deadline and hold-back.
Commit 130bb17b builds the slices, and c1ba7c71 reverts it. Keyframes are 2 s apart, and each figure is one run unless it is a range.

| | Fed streams (chosen) | GOP slices |
| --- | --- | --- |
| Delay on 480p of 720p30: hls.js; Shaka | 4.6 to 4.95 s; 3.9 to 4.5 s | 6.1 s; 5.6 to 6.4 s |
| hls.js that joins before the first segment | No stall | Stalls in 3 of 3 runs: it appends that segment's parts again |
| `capacity_share`, 10% in low latency (none: 0.988) | 0.983 | 0.983 |
| `capacity_share` and `missed_share`, all in low latency | 0.904, 0.004 | 0.912, 0.012 |

The shares are from `sim` with `preempt-800.yaml` at scale 0.3 for 240 s. The slices gain nothing for their delay.

## Workers slower than the source

The planner ends a stream where its worker would miss a deadline, preferably at a keyframe, so slow workers alternate. The window's deadlines and hold-back get a **part extension** for that.
`sim`, one-core workers with 1.7 times the cores needed; the load is that of 720p60 with its decode, on one core:

| Load | Extension, added to the delay | `missed_share` | The same with GOP slices, 1.5 s later |
| --- | --- | --- | --- |
| 1.0 | 0 | 0 | 0 |
| 1.3 | 0.5 s | 0 | 0 |
| 1.6 | 1 s | 0.010 | 0.019 |
| 2.0 | 2 s | 0.026 | 0.019 |
| 2.4 | Standard mode | | |

hls.js and Shaka that waited for a broadcast's start did not stall in two runs with an extension of 1.5 s. Their build fixed that value, and slept in the encoder for 1.2 times real time on 480p.

Four real workers on one core each took the whole ladder of 1080p60 gameplay without an extension. The resident encoder missed 1 part of 720p60 in 90 s.
The FFmpeg program missed a few in 72 s, nearly all in a broadcast's first two segments.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Transport | Parts and results on the control stream. A part's renditions share one message, one write and one record. | Two HTTP requests per part. They would let a stream outlive its session. |
| Accounting | A stream counts with the share of a slot that it uses, and reserves it for the next segment. | A whole slot for 4 s. |
| Choice of the worker | The least cost of delay, cuts, threads and stranded core shares, [where the stream fits](stream-admission.md). Fast workers are left to the streams that need them. | |
| Competing attempts | [The first to offer a part keeps it](bugs/competing-streams-lose-parts.md). | One attempt per rendition. |

At scale 0.2, with 10% in low latency against 0.983 with none, `capacity_share` was 0.972 at first. The cost of speed, with no start beside a lagging stream, gave 0.975.
A wait of 100 ms for a fast worker did not change it, but raised the 720p streams that take a whole segment from 42% to 97%. Squaring the cost of omitted renditions, by itself, dropped a pool with only low latency from 0.91 to 0.62.

**Weak cases** of release 0.4; [stream-admission](stream-admission.md) has later figures. With every channel in low latency, a pool in shortage delivers 0.87 to 0.90. Eight-slot hosts in shortage with 25% deliver 0.89, against 0.99, because of the threads' overhead, and 0.83 until wrong prior costs are relearned.
A single core with one channel of each kind delivers 0.51, since a stream of over half a slot blocks bundles.

**Server CPU.** On 32 cores, 300 of 3,000 channels in low latency cost 1.37 to 1.40 times the CPU time per segment. In a profile, the viewers' requests are 60% of the increase, etcd 13%, the streams 7% and the scheduler 1%.

## Where a part's time goes

201 parts of 720p30 by RTMP, on three idle servers on loopback, with the resident encoder. Times are in ms.

| Step | Median | Slowest 1% | Least possible |
| --- | --- | --- | --- |
| Capture of its first to its last frame | 466 | 468 | 466 |
| Ingest: the publisher's encoder and muxer, and the segmenter | 189 | 191 | 33, the next frame |
| Save: two copies | 2 | 6 | 1 |
| Save: the commit | 79 | 85 | 2 |
| Feed | 8 | 11 | 1 |
| Encode three renditions | 124 | 345 | 62 |
| Lookahead: the wait for the next part | 455 | 583 | 0 |
| Validate, mux and store | 8 | 15 | 2 |
| Wait for the commit, and for `minPartDelay` | 79 | 429 | 0 |
| Commit | 4 | 13 | 2 |
| List: the answer to a blocking reload | 2 | 5 | 1 |
| Total | 1,436 | 1,447 | 570 |

The players add the hold-back of 3.25 s. Both commits wait for the tick of `commit_interval`, 50 ms on average.

**The lookahead's wait remains.** An encoder without lookahead and B-frames needs 12 to 17% more bitrate, and the decoder of a source with B-frames still holds frames back.
Rendition parts that end a few frames before the source's would save an estimated 0.2 to 0.25 s, but could not replace each other in a gap.
A segment's last part needs no wait. It is held for 0.5 s all the same, because a viewer who joined at it would have that much less buffer.
