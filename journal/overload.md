# Saturated disks and links

All runs are single ones of `test/overload` on six cores of a shared 32 vCPU AMD EPYC VM: three servers, 60 channels at payload scale 0.25,
timers as encoders. That needs 830 Mbit/s in all and 15 MB/s of each disk. The link is one `tbf` queue of 50 ms on the loopback device of a
network namespace, so it is harsher than one link per server. The disks are loop devices under `blkio` throttling, shared with etcd.

## Problem

[Scaling](scaling.md) found that saturation collapsed a cluster, and that such runs reported `source_lost` and `object_missing`.
At two thirds of the bandwidth, the first release saved 177 (link) and 8 (disks) of 840 sources, and had not recovered 48 s after the limit was raised above the need.

## Was anything lost?

The test keeps every object, and afterwards compares each acknowledged source with the listed bytes. It ran with a slow link, slow disks, a tenth of a core and a 32 s quorum loss.

| Report | Finding |
| --- | --- |
| `object_missing` | Never a 404, and no object was deleted. Every fetch had failed with 503 or a timeout. That is now `object_unread`. |
| `source_lost`, mostly | The segment was late, and the checker had read no playlist within 30 s of its acknowledgement. It was seen later. That is now `source_unread`. |
| `source_lost`, the rest | In two runs that also lacked CPU time, 95 of 420 and 1 of 715 acknowledged sources were in no playlist that anyone received. Commits went through while heartbeats did not, so the origin answered 503 while the window and the reconnect window ran on. Only shards with a record in a slow commit were given more time; now every shard is, also while there is no quorum. |
| `window_short` | A broadcast that timed out and resumed. Its playlists start again with one entry. |

The cause in the third row comes from the logs and the code; those segments had no known URI, so their bytes were not read. No later run had one.
The first of those runs ended without a quorum and its read-back failed, so it was repeated; all 516 sources were then read.

## What kept it saturated

| Cause | Change |
| --- | --- |
| A 16 MB batch held the disk for over a second, and etcd lost its quorum behind it. | Batches follow the disk's speed. |
| With a queue longer than the write timeout, the disks were fully busy and no write succeeded. | A gate before the replication, ordered by rendition. |
| Publishers hedged after 1 s, to two more servers. | A congested server refuses a hedge before its body. |
| Servers hedged to equally slow servers. | A holder that completes other writes is waited for. |
| TCP shares a link by connection: hundreds of workers and viewers against a few replication streams. | Viewers are paced; an overloaded server gives up running jobs. |
| Nothing lowered the load. | The cut line follows saturation, and admission stops meanwhile. |
| `write_latency` was 0 when no write completed. | It includes the writes in progress. |
| The first server to measure three slow heartbeats drained itself, which started a repair. | It compares its median with the others' latest heartbeats, and does not start to drain while the cluster is saturated. |

## What each change gains

Each row lacks one change, and covers the 56 s of the limit, in which 840 sources are due. Four runs shared the cores.

| Without | Limit | Sources saved | Slowest, ms | Lowest rendition published | Higher ones published / all missed | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| Nothing | 550 Mbit/s | 814 | 3,347 | 813 | 204 / 304 | 0 |
| All | | 177 | 49,198 | 151 | 50 / 453 | 134 |
| Refused hedges | | 414 | 16,314 | 306 | 26 / 281 | 97 |
| Giving up jobs | | 694 | 13,667 | 660 | 18 / 231 | 29 |
| The cut line | | 770 | 7,774 | 763 | 30 / 1,795 | 0 |
| The gate | | 831 | 6,145 | 830 | 387 / 233 | 0 |
| Nothing | 11 MB/s | 840 | 2,712 | 840 | 871 / 297 | 0 |
| All | | 8 | 13,221 | 0 | 1 / 0 | 1,111 |
| Refused hedges | | 461 | 12,768 | 333 | 1 / 291 | 427 |
| Short batches | | 835 | 7,942 | 823 | 338 / 506 | 73 |
| The gate | | 840 | 4,376 | 837 | 804 / 129 | 1 |
| Nothing | 1,500 viewers on 1,200 Mbit/s | 840 | 1,933 | 840 | 2,269 / 38 | 116 `object_unread` |
| Pacing | | 214 | 37,396 | 134 | 18 / 184 | 164 `source_late` |

The gate halves the slowest source, and costs renditions. It matters most in a deep overload: before hedges were refused, it and longer hedge timers raised the sources saved on slow disks from 64 to 813.
The servers' own hedges, the repair's pace and the drain rule were not measured by themselves.

## What failed

- **An adaptive hedge timer in the publisher**, at twice its previous latency. All publishers still hedge at the onset, and that backlog made 25 sources late. Only the server knows in time.
- **Saturation after 1 s of slow writes.** It reacted sooner, but 60 aligned channels on a link of twice their need got a `capacity_share` of 0.69 instead of 1. At 2.5 s they lose nothing.
- **Pacing by reservation.** Viewers had reserved 4 s at the old rate when it was lowered, so the link oscillated and sources took 5.8 s. Now one request at a time reserves.
- **Taking the fastest recent batch as the cost of a sync.** A unit test showed that a disk with slow syncs would get the smallest batches, and so the lowest throughput. A probe measures it now.
- **One threshold of 250 ms for pacing and for hedges.** At 100 ms, a merely slow disk throttled viewers, and a publisher whose server had paused waited 6 s. At 250 ms the link test failed three times
  of three (slowest source 10.5, 5.5 and 6.2 s; 54, 3 and 10 gaps in 160p30). Pacing stays at 250 ms, and hedges are refused from 100 ms unless a server is failed or draining: two runs of two passed (4.0 and 4.8 s).

One run on slow disks failed, in three ways. A server whose queue was the longest for a second drained itself, which is now prevented. The load tool timed two admitted
broadcasts from attempts of a segment that it had dropped 36 s earlier, which is corrected. And in the first seconds four results were listed 1.1 to 2.4 s after their acceptance, which is open.

## Memory

With `limits.memory` at 320 MiB, slow disks and 6,000 blocking reloads per server, the peak was 285 MiB. With 8,000 more requests that stalled in their headers it was 441 MiB,
and sources were late: `limits.connections` knew nothing of the heap. With one connection per 64 KiB of heap it is 298 MiB.

## Descriptors under churn

One half-hour run had ended with 13% more descriptors. A run of `churn.yaml --scale 0.2 --payload-scale 0.003` listed them every 30 s. The means of its six periods
were 402, 428, 444, 452, 434 and 431, and the maxima 534, 527, 598, 594, 517 and 554. All but 63 to 76 were clients' connections to the public port, which rose and fell.
The load tool keeps up to 341 per server for 30 s after a burst, which would cover the earlier rise of 289. There is no leak.

## Open

- The saturation limit probes blindly, so a lasting shortfall has a few missed deadlines every 20 s or so. It does not survive a change of controller.
- etcd still waits behind each batch, and a probe counts a large object's transfer as fixed cost. That is the likely cause of the four late results.
- A publisher's backlog is saved before any higher rendition returns.
- Nothing here ran on separate machines, with TLS, with RTMP publishers or with more than three servers.
