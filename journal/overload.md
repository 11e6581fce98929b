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
broadcasts from attempts of a segment that it had dropped 36 s earlier, which is corrected. And in the first seconds four results were listed 1.1 to 2.4 s after their acceptance; the next section has the cause.

## Late listings at the onset

Two of nine runs on slow disks reported `result_delayed` as the limit began. A traced variant repeated only the onset: 22 s of load, the limit from 12 s, three clusters at a time on eight
cores, while other load kept the rest of the machine busy. It logged every batch, commit and listing, and each slow etcd read, ban check and epoch confirmation.

The first suspects were the playlist's wait for an earlier entry and the checker's model of it. Neither is involved: a worker hears "accepted" only after the commit that lists its entry. The checker
was right, too. The entry was in the owner's playlist, and a blocking reload for it was held for up to 3 s more. There were two causes.

1. **The batch limit forgot the slow disk.** The throttle lets a burst pass at once. A batch of 344 KB took under 1 ms, the sizer extrapolated that to 16 MB, and the next batch, of 6.9 MB, took 662 ms.
   This repeated every few batches while a backlog lasted. etcd's syncs waited behind them, so its reads took 1 to 2.5 s. A fast batch now raises the limit to at most twice its size.
2. **The ban check multiplied that latency.** The origin looks the channel up before and after a reload's wait, and a lookup waits if the registry's mirror was last confirmed 2 s ago. Confirmations
   ran one after another, so that age reached twice the latency of a read. The lookup then waited for the read in progress, and for another. Confirmations now overlap, and a lookup takes the first that is recent enough.
   In virtual time, with reads of 1.5 s, the longest lookup fell from 2.97 s to 0.

The four builds ran in turns. Batches and reads are the median of each run's longest. The delay is from the acceptance to the first response with the entry, among 11,000 to 13,000 results per row;
the checker allows a held request 1.5 s.

| Limit | Change | Onsets | With `result_delayed` | Batch, ms | etcd read, ms | Delays over 0.5 s | Longest delay, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 11 MB/s | None | 13 | 0 | 831 | 1,251 | 20 | 1.10 |
| | Ban check | 12 | 0 | 1,049 | 1,580 | 7 | 0.68 |
| | Batch limit | 12 | 0 | 229 | 635 | 0 | 0.36 |
| | Both | 12 | 0 | 233 | 573 | 0 | 0.29 |
| 8 MB/s | None | 16 | 2 | 1,405 | 1,628 | 71 | 3.02 |
| | Ban check | 16 | 2 | 1,237 | 1,437 | 28 | 2.91 |
| | Batch limit | 16 | 0 | 322 | 928 | 0 | 0.26 |
| | Both | 16 | 0 | 316 | 896 | 2 | 0.82 |

The batch limit is the fix; the counts of violations are too small to show that, but the delays do. Three of the unchanged runs at 8 MB/s also had `source_late`, and no other run did.
The ban check stays changed because etcd can be slow for other reasons. In 24 earlier runs of the unchanged build at 11 MB/s, three had `result_delayed`: two at about 7 s, before any limit, while the
host took 20% of the cores, and one at 13 s, after a commit of 1.4 s that had also ended before the limit. In the two whose slowest reloads were waiting at the commit, the ban check took 0.8 to 1.7 s of the delay.

Slower growth of the limit cost no measurable throughput: `BenchmarkFillAndOpen` with 3 MB objects on tmpfs gave 1,050, 1,398 and 1,654 MB/s before, and 1,377, 1,628 and 1,384 after. It was not run on a real disk.
In the whole test, the slowest source at 11 MB/s fell from 3.4 to 1.4 s (one run each). The link case, which had three 160p30 gaps in the previous run and none in this one, does not depend on the batches.

## Memory

With `limits.memory` at 320 MiB, slow disks and 6,000 blocking reloads per server, the peak was 285 MiB. With 8,000 more requests that stalled in their headers it was 441 MiB,
and sources were late: `limits.connections` knew nothing of the heap. With one connection per 64 KiB of heap it is 298 MiB.

## Descriptors under churn

One half-hour run had ended with 13% more descriptors. A run of `churn.yaml --scale 0.2 --payload-scale 0.003` listed them every 30 s. The means of its six periods
were 402, 428, 444, 452, 434 and 431, and the maxima 534, 527, 598, 594, 517 and 554. All but 63 to 76 were clients' connections to the public port, which rose and fell.
The load tool keeps up to 341 per server for 30 s after a burst, which would cover the earlier rise of 289. There is no leak.

## Open

- The saturation limit probes blindly, so a lasting shortfall has a few missed deadlines every 20 s or so.
- etcd still waits behind each batch, and a probe counts a large object's transfer as fixed cost. With objects of 750 KB at 11 MB/s, that allows batches of about 230 ms.
- A reload that arrives after its entry's commit was sent needs one more answer from etcd, to confirm the epoch. If etcd takes over 1.5 s, that listing is still late.
- A publisher's backlog is saved before any higher rendition returns.
- Nothing here ran on separate machines, with TLS, with RTMP publishers or with more than three servers.
