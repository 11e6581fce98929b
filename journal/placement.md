# Placement by load and weight

## Problem

Shards were placed by count. A server with 40% of the link that it needed took an equal share back every 20 s ([bug](bugs/slow-server-returns.md)), and with 14 channels each, one of 72 servers sent 1.4 times the mean.
[The discarded branch](#the-discarded-branch) had already shown that loads and weights help, and that weights must steer more than shards.

## Decisions

| Decision | Alternative | Reason |
| --- | --- | --- |
| The owner keys are the committed assignment. Loads and weights are committed too, and every server computes the same plan from them. | The controller commits a plan | A failover must not wait for the controller, so the servers need the rule anyway. A committed plan would be a second mechanism, and a third beside release 0.3. Not built. |
| A shard costs its load plus that of one channel. | Balance the load, and then the counts with idle shards, as the discarded branch did | One measure. Without any load it is the count, so the successors are those that release 0.3 expects. |
| A shard moves only between servers that differ by a tenth of the mean, and only if that lowers the higher one. | The best balance | In the model of `plan_test.go`, 100 starts beside 3,000 channels move nothing, and the busiest of 72 servers falls from over 1.5 to under 1.2 times the mean. |
| Below 16 small channels per server, shards count as equal. | Always use the load | A move would gain nothing. |
| A slow server returns with a weight of 0.05, which rises by 0.1 every 4 s; after relapses by 0.05 every 16 and 64 s. | Halve it at each slow verdict | Half is still too much for a server with 40%, so it would relapse under a large share. At a low weight a relapse moves one or two shards. |
| A pause or a partition restarts the weight, but is no relapse. | Count every slow verdict | That was built first. Two unrelated faults within a minute then cost a server its share for five minutes. |
| A server also lowers its weight when admission is at 90% of its limit, and the neighbors are at two thirds of that. | Only under real pressure | Admission keeps a small server from ever being overloaded, so it would refuse its shards' channels for good. |
| A server lowers its weight only if its neighbors have room, and asks them at that moment. | Their periodic reports; the controller's verdict | Both are older than its own measurement. On the discarded branch, 11 of 12 servers lowered their weights after one failure. |
| Deratings and failures together are limited to a third of the servers when they are read. | Each server limits its own | A failover is planned at once, before a derated survivor could react. |
| Publishers are told the weight in a header. | 503 | FFmpeg's uploads do not retry. The cost is that only `push` and the load tool follow it. |
| Viewers get 503 only after a relapse, and below a weight of 0.5. | In proportion to the weight | Every pause of a server would then be followed by 40 s of errors for the viewers who know no other. |

## What failed

- **No shards while the own writes are slow.** Where all disks take over 100 ms, an added server would never have got any. Found by reading.
- **A relapse counted only after the weight had risen.** Viewers alone made a weak server slow again, a second after each return, so they were never refused.
- **A guaranteed burst for viewers** of 512 KiB filled a link of 4 Mbit/s for a second. Now only responses below 8 KiB are exempt.

## Admission

The limit reserves the largest zone whose loss etcd survives, or one server. Failed, draining and derated servers count toward that reserve, so the cluster admits as much as before.

## The discarded branch

This section describes [code that was not merged](discarded-branch.md); "now" means on that branch.

Shards were placed by count. Two failures followed from that ([scaling](scaling.md)):

- With real bytes on 72 servers, a server owned 8 to 25 channels. With the links 70% full on average, the busiest was past its own: 49 violations.
- A server that cannot carry an equal share became slow, lost all its shards, recovered, took them back and became slow again, every 17 s.

### Its decisions

| Decision | Alternative | Reason |
| --- | --- | --- |
| An owner publishes a shard's load in its own key, in the commit that changes it by over 1/(2√channels). | In the head record | Every commit rewrites that, so it cannot be watched. Older releases ignore the new key. |
| | Reports to the controller | The load of a failed server's shards must be known to all at once, also if the controller has failed. |
| Load is source bytes, plus 600 KB per segment. | Channels | Bitrates differ tenfold. The constant is admission's ratio of the two CPU costs. |
| A server gives up a shard only above the mean by 1/16 and by two channels, and only if that lowers the pair's maximum. | The best balance | Each move makes its channels wait for a load, and its workers reconnect. |
| Even counts are restored with idle shards, and with live ones only for a server that lacks a quarter. | With any shard that fits | That was built first. A move for load then caused another for the count: 119 moves of any shard per 500 starts on 12 servers. Now 57 live ones move. |
| A server halves its weight when it becomes slow, takes off a quarter after 4 s of overload, and adds a tenth per minute. | A configured capacity | What a virtual machine carries changes within minutes. |
| Weights and failures together take at most a third of the servers out of use. | One server | That was built first. With two weak servers of five it kept each at half a share, and one relapsed every 20 s. |

Two more first versions were wrong. Halving at the first overloaded sample lowered 11 of 12 weights within 6 s of a failure, before the controller knew that the whole cluster was saturated.
Halving the load that was carried, not the weight, sent a server that was just taking its shards back to 11% at once.

In the model of `plan_test.go`, 27 moves bring the busiest of 72 servers from over 20 channels to 15. With 3,000 channels on three servers, replacing 500 moves no shard.
A ramp costs more: 1,000 starts in 27 s caused about 400 claims on 72 real servers, idle shards included.

### A budget for inputs

A full link makes attempts late. The scheduler then hedges them and cuts shorter slices, and each of those sends more of the source through that link. A worker that still waited for its input
also looked like a slow encoder; heartbeats now tell the two apart. While a server is congested, and for 10 s after, a segment's attempts may fetch 1.5 times its source. The lowest rendition alone is exempt.
The budget is off otherwise, because retries after a mass loss, and slow cores, need more.

`real-bytes.yaml --scale 0.167` on twelve 2-core servers with links of 110 MB/s, which are 77% full before one server is stopped. One run each, all without a violation, and all with placement by load:

| Budget | Most sent to workers by one server | Most hedges by one server | `capacity_share` | `missed_share` |
| --- | --- | --- | --- | --- |
| None, in a run with a longer start | Not counted | 8.9/s | 0.84 | 6.2% |
| While writes take over 250 ms | 42 MB/s | 5.4/s | 0.83 | 9.7% |
| While writes take over 100 ms, which was nearly always | 26 MB/s | 2.5/s | 0.88 | 7.9% |

So the budget bounds the bytes, but does little for the gaps once the links are full. 100 ms is normal for some disks, so the product holds the 250 ms rule for 10 s instead. That variant ran only on 72 servers.

My first model was too harsh: at a fifth of the bytes and of the link rate, with packets of 60 KB as before, 20 servers had 46 violations.

### A weak server

`peak-endurance.yaml --scale 1.92 --payload-scale 0.001` on five 8-core servers, one of them limited to 85 Mbit/s where it needs about 100. One run each:

| Placement | Slow verdicts of that server | Outcome |
| --- | --- | --- |
| By count | Every 17 s | 2 violations in 110 s |
| Weights, first version | 6 in 150 s | No violation; `capacity_share` 0.977; invalid, for a timer that was 1.1 s late |
| Weights | 4 in 150 s | No violation; 0.991 |

In the last two runs another server was slow by itself. The limited one relapses even at a tenth of a share, because viewers, publishers and second copies alone take two thirds of its link, and weights do not steer those.
