# Placement by load and weight

## Problem

Shards were placed by count. A server with 40% of the link that it needed took an equal share back every 20 s ([bug](bugs/slow-server-returns.md)), and with 14 channels each, one of 72 servers sent 1.4 times the mean.
[Lost work](unmerged.md#placement) had already shown that loads and weights help, and that weights must steer more than shards.

## Decisions

| Decision | Alternative | Reason |
| --- | --- | --- |
| The owner keys are the committed assignment. Loads and weights are committed too, and every server computes the same plan from them. | The controller commits a plan | A failover must not wait for the controller, so the servers need the rule anyway. A committed plan would be a second mechanism, and a third beside release 0.3. Not built. |
| A shard costs its load plus that of one channel. | Balance the load, and then the counts with idle shards, as the lost work did | One measure. Without any load it is the count, so the successors are those that release 0.3 expects. |
| A shard moves only between servers that differ by a tenth of the mean, and only if that lowers the higher one. | The best balance | In the model of `plan_test.go`, 100 starts beside 3,000 channels move nothing, and the busiest of 72 servers falls from over 1.5 to under 1.2 times the mean. |
| Below 16 small channels per server, shards count as equal. | Always use the load | A move would gain nothing. |
| A slow server returns with a weight of 0.05, which rises by 0.1 every 4 s; after relapses by 0.05 every 16 and 64 s. | Halve it at each slow verdict | Half is still too much for a server with 40%, so it would relapse under a large share. At a low weight a relapse moves one or two shards. |
| A pause or a partition restarts the weight, but is no relapse. | Count every slow verdict | That was built first. Two unrelated faults within a minute then cost a server its share for five minutes. |
| A server also lowers its weight when admission is at 90% of its limit, and the neighbors are at two thirds of that. | Only under real pressure | Admission keeps a small server from ever being overloaded, so it would refuse its shards' channels for good. |
| A server lowers its weight only if its neighbors have room, and asks them at that moment. | Their periodic reports; the controller's verdict | Both are older than its own measurement. In the lost work, 11 of 12 servers lowered their weights after one failure. |
| Deratings and failures together are limited to a third of the servers when they are read. | Each server limits its own | A failover is planned at once, before a derated survivor could react. |
| Publishers are told the weight in a header. | 503 | FFmpeg's uploads do not retry. The cost is that only `push` and the load tool follow it. |
| Viewers get 503 only after a relapse, and below a weight of 0.5. | In proportion to the weight | Every pause of a server would then be followed by 40 s of errors for the viewers who know no other. |

## What failed

- **No shards while the own writes are slow.** Where all disks take over 100 ms, an added server would never have got any. Found by reading.
- **A relapse counted only after the weight had risen.** Viewers alone made a weak server slow again, a second after each return, so they were never refused.
- **A guaranteed burst for viewers** of 512 KiB filled a link of 4 Mbit/s for a second. Now only responses below 8 KiB are exempt.

## Admission

The limit reserves the largest zone whose loss etcd survives, or one server. Failed, draining and derated servers count toward that reserve, so the cluster admits as much as before.
