# Parts

## Problem

Viewers were 12 to 19 s behind. Low-latency HLS lists a segment in parts while it grows, and the four promises must hold for each part.
Parts of 0.5 s mean eight times the writes, commits and requests, and a segment must not be stored a second time.

This entry covers how parts are cut, stored and listed. [Streams](streams.md) has the jobs that encode them, and later measurements.

## Decisions

Only the chosen options were built; the others were rejected by reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How is a segment named that was stored in pieces? | Each stored **chunk** ends with the references of the earlier ones. The last one, with the size and checksum of all bytes, is a **chained reference** (`object/chain.go`). The store joins it like any read, so jobs, URLs, the floor and repair are unchanged. | A manifest object is a ninth write, and the owner would have to write it when a publisher dies. Eight references per segment in the log and the URL make both about eight times larger. |
| Is a part an object? | No, a range of bytes. One write and one commit take all parts that are waiting, so a slow cluster falls back to one write per segment. | One object per part has a backlog for ever once a save takes over 0.5 s. |
| How does a part's URL find its bytes? | The origin asks the owner. A committed part never changes, so only a negative answer needs a confirmed epoch. | A reference in the URL does not exist when the hint is listed. |
| What starts a broadcast? | A whole segment, as before, listed with its parts. Sessions, standbys and takeovers are unchanged. | A first part would start a channel 3.5 s earlier, but players wait for 4 s of hold-back anyway, and it would evict for a stream that is then refused. |
| A publisher fails inside a segment | The owner **seals** the open segment at its last part, before the next broadcast or the end. A publisher that returns repeats the whole segment. | Dropping it withdraws listed parts. Sealing after a timeout would disconnect a stream that only stalls. |
| Where does a segment end? | At a keyframe, if the next one is not expected in time. An overlong GOP [is cut inside](long-gop-parts.md). | The segmenter's rule, back to the last keyframe once 4.5 s have passed, would move listed parts. |
| How long is a part? | From 0.493 s, before a frame that ends a run of B-frames, and at most `PART-TARGET`, 0.58 s. HLS wants 85% of the target, and that range holds a frame boundary from 10 fps. | A target of 0.5 s is exceeded at 29.97 fps. |
| How does `push` send parts? | `PUT` with `parts`, `first_part` and `open`, to any server. A server that did not save the previous request reads the segment so far. The owner compares the checksum that each request extends. | A stream would tie `push` to one server. |
| How do workers of 0.3.1 get a chained input? | Its 16 extra bytes follow the holder's name in the capability, which they do not read. | A new layout would make them refuse the job. |

Deviations from HLS: a part before a pause of the video can be under 85% of the target. A playlist loses its part tags when its publisher sends whole segments, [except for the hold-back](bugs/shaka-needs-part-hold-back.md).

## Cost

Bytes in etcd for one channel with four renditions (`TestPartsAddLittleToTheLog`), and what 3,000 such channels write. Records share each shard's one put per commit, so the number of transactions and puts does not grow.

| Mode | Log per segment | Snapshot | Log of 3,000 channels | Durable copies per segment |
| --- | --- | --- | --- | --- |
| Standard | 471 | 3,455 | 0.35 MB/s | 10 |
| Source parts | 1,168 | 3,940 | 0.88 MB/s | 24 |
| All five variants | 3,362 | 6,657 | 2.5 MB/s | 80 (computed) |

The last row would be 60,000 copies a second, at the same bytes. So a stream's renditions share one write, which makes it 32 per segment.

The rest of this section and the next were measured with parts in the source only.

`bench` on three servers with six cores in all, `steady.yaml` at `--scale 0.2 --payload-scale 0.01` for 44 s, one run each on a busy machine. None had a violation or a stall.

| Channels in low latency | Server CPU per segment | Copies per second | `capacity_share` | `viewer_delay_ms_p50` |
| --- | --- | --- | --- | --- |
| None | 6.8 ms | 1,510 | 0.998 | 13,694 |
| The 10% most watched | 9.0 ms | 1,724 | 1.000 | 4,718 |
| All | 18.5 ms | 3,609 | 1.000 | 4,694 |

Runs with server faults on that machine failed, with and without parts, while the load tool's timers were 1 to 5.6 s late. [Later runs](low-latency-runs.md) replace them.

## Delay

Measured in browsers, on loopback: 720p30 by RTMP, three runs with keyframes every 1, 2 and 4 s and 0, 1 and 3 B-frames. No viewer stalled.

| Player, on `source/filled.m3u8` | Direct | nginx | HAProxy | First picture after the start; after a join |
| --- | --- | --- | --- | --- |
| hls.js | 4.5 to 5.0 s | 4.8 to 5.0 s | 4.8 to 5.2 s | 4.5 to 5.1 s; 0.3 to 0.5 s |
| Shaka | 4.0 to 4.6 s | 4.2 to 4.5 s | 4.4 to 4.6 s | 5.0 to 5.4 s; 0.3 to 0.6 s |

An earlier series, in which a port conflict left one route per run, had up to 5.4 and 4.7 s. With four viewers, the publisher and the cluster on three busy cores, it was 5.1 to 6.9 s.

- A pause of 6 s and then a crash of the two servers without the publisher stalled nobody behind either proxy, in one run with nginx and two with HAProxy. I did not record which of them was the owner.
- A crash of the publisher's server with a standby stalled nobody in two runs, but the delay rose to 7.1 and 9.8 s and stayed there. The standby begins with its newest complete segment, which repeats media, and stock players do not catch up.
- In the first of those runs Shaka reported error 1001 for the hinted part that the seal had outdated. That URL now has the next segment's first part.

## Renditions

One record commits a part in all variants (`timeline/partresults.go`), when every selected rendition has delivered it or its deadline has passed. A low-latency source beside ordinary renditions would stall players at a switch.
A rendition without a result lists the nearest one with a result, [with a preroll](bugs/fallback-part-shows-keyframe.md) where that is inside a GOP.
Its attempt is then closed, so the gap lasts until a new attempt resumes with an IDR picture. A segment with several suppliers has the URL `segments/pieces.…ts`, whose bytes are those of its parts.
A result is cumulative and is not stored before its part's commit, so it needs no acknowledgement, and repeating the latest one restores all of them after a failover.
