# The cost of TLS

## Problem and result

The target was 0.65 of commit 90693ca's server CPU per segment with TLS, and 0.36 of SeaweedFS without it. **Both were missed:** 0.84 in the latest [series](#all-series-with-tls), after 0.95 and 0.73,
and 0.45 (20.2, 18.9 and 20.0 ms against 43.9, 48.4 and 43.9), alternating on an idle 32 vCPU VM. Against commit 5ad7c24, the ratio with TLS is 0.56.
Bytes on the links fell from 27.0 to 23.1 MB per segment.

## Roofline

Profiles are of three servers on four cores of a busy VM (AMD EPYC, family 26) at 40 segments/s, where the old release took 51 to 53 ms. Totals there vary by 10%, so gains are read from the profile's parts.

| Work | ms per MB | MB that must pass | ms |
| --- | --- | --- | --- |
| AES-GCM | 0.41 | 30: clients 14.6, both ends of second copies and remote reads 15.4 | 12.3 |
| Sending | 0.40 | 16.3 | 6.5 |
| Receiving and checksums | 0.26 | 13.5 | 3.5 |
| **Bytes** | | | **22** |
| Everything else, with 0.5% payloads: etcd 6, scheduler and runtime 3, HTTP, sessions, disk | | | 18 to 21 |

So on that machine even a perfect data path with these hops ends near 0.8. The rest is the same in both releases (21.6 and 21.2 ms, side by side), and mostly fixed per second.
Go's AES-GCM (2.5 to 3.7 GB/s) is as fast as OpenSSL 3.0's here, and neither uses VAES. ChaCha20-Poly1305 gave 1.7 GB/s. The kernel has neither TLS nor `AF_ALG`. No AEGIS module was available to measure.

## Each change by itself

| Change | Part of the profile, ms before and after | Gain |
| --- | --- | --- |
| Bundles and slices: 8 MB of source to workers become 3.6 | Inputs 6.9, 3.5; but joins add 1.4 and collections 1.5 | 0.5 |
| Own records between servers, sealed from and opened into the object's buffer | Peer streams 14.9, 11.7 | 3.2 |
| A small heap grows by 128 MiB between collections | Collections 2.3, 0.8 | 1.5 |
| One processor up to 0.9 cores instead of 0.6 | Forcing one: 52.4 and 51.8 became 47.2 and 46.4 in all | At most 5 |
| Peer writes of 512 KiB | Sending 3.1, 2.7 (measured on TLS streams) | 0.4 |
| Joining slices in the store's buffer | Allocation and copy were 0.55; not measured afterward | About 0.5 |

Forcing one processor raised the sources' p99 from 0.6 to 1.8 s, so the rule that adds one when goroutines wait stays.

## Not built

| Option | Gain, ms | Why not |
| --- | --- | --- |
| Seal each object once, store the ciphertext, open it only to serve it | 1.8, estimated | A holder would confirm bytes that it has not authenticated, since GMAC alone (4.1 GB/s) costs as much as GCM. It also changes the disk format. |
| Send that ciphertext to workers outside TLS | 2 to 3, estimated | A second transport beside HTTP through load balancers, and slices need ranges of it. |
| Workers upload to both holders | 2, estimated | Slices are joined on a server. |
| Workers read from a holder | 0 | They already do: the second copy goes to the shard's owner. |
| CUBIC on the servers' sockets, to avoid BBR's pacing timers | About 1, measured | The choice is the operator's. |
| 512 KiB writes to viewers | 0.4, measured | Four times the memory per slow viewer. |

The next gains are in etcd's fixed cost, and a VAES cipher once Go has one.

## All series with TLS

Each series alternated two commits on its own idle 32 vCPU VM. Values are server CPU ms per segment, in run order.

| Series | Old commit | Runs | New commit | Runs | Ratio of medians |
| --- | --- | --- | --- | --- | --- |
| 1 | 90693ca | 34.0, 37.8, 39.8 | Before the last three changes above | 31.4, 35.9, 38.0 | 0.95 |
| 2 | 90693ca | 44.6, 40.9, 36.8 | With them | 28.0, 38.0, 29.8 | 0.73 |
| 3 | 5ad7c24 | 68.2, 59.4, 60.8 | 3811d10 | 35.2, 29.1, 34.0 | 0.56 |
| 4 | 90693ca | 40.8, 43.9, 40.5 | 171a692 | 34.2, 29.7, 34.6 | 0.84 |

From series 2 on, four of the new code's nine runs took 28 to 30 ms and five took 34 to 38. The cause is unknown; I suspect that a server keeps a second processor.
Three runs cannot tell 0.73 from 0.84. The median of all nine is 34.0 ms, which is 0.83 of the 40.8 ms of 90693ca's six.

Commit 5ad7c24 has no `bench-peers`, so series 3 and 4 ran its scenario directly, with each commit's own load tool and 12 measured seconds (series 2 had 8):

```sh
cat > cost.yaml <<EOF
duration: 40s
seed: 1
load: 0.8
channels: [{name: streams, count: 160}]
workers: [{name: runners, count: 266, speed: [0.6, 1.4]}]
EOF
taskset -c 4-7 bin/sparecast bench cost.yaml --tls --viewer-sample 0 --server-cpus 0-3 --report cost.json
```

| Series | Commit | `capacity_share` | `append_interval_ms_max` | 720p60 `publish_ms_p99` | `source_publish_ms_p99` |
| --- | --- | --- | --- | --- | --- |
| 3 | 5ad7c24 | 0.942; 1.002; 1.000 | 6,813; 5,602; 6,052 | 6,398; 4,859; 4,702 | 2,019; 93; 76 |
| 3 | 3811d10 | 1.000; 1.000; 0.998 | 4,198; 6,085; 5,099 | 3,848; 4,757; 4,394 | 192; 729; 742 |
| 4 | 90693ca | 0.977; 1.000; 1.000 | 6,398; 5,504; 6,399 | 5,620; 4,503; 4,702 | 686; 166; 160 |
| 4 | 171a692 | 1.000; 1.000; 1.000 | 4,799; 4,366; 4,775 | 3,990; 3,912; 4,211 | 557; 237; 630 |

All twelve runs were valid and had no violation. The median of the sources' p99 is worse in the new code: 729 against 93 ms, and 557 against 166.
The first run of 5ad7c24 made 381.5 of 400 storage writes/s, which `bench-peers` would refuse. In the last run of 171a692, steal time peaked at 5.7%.

## The discarded branch

This section describes [code that was not merged](discarded-branch.md); "now" means on that branch.

The target was 0.65 of commit 90693ca's server CPU per segment with TLS, and 0.36 of SeaweedFS without it. **Both were missed:** the second round ended at 0.80 and 0.41.
The first, which the sections above describe, ended at 0.84 and 0.45 (20.2, 18.9 and 20.0 ms against 43.9, 48.4 and 43.9), and at 0.56 of commit 5ad7c24.
It reduced the bytes on the links from 27.0 to 23.1 MB per segment.

### Second round

A profile of abf0b7b (family 26) had 34.7 ms: AES-GCM 9.0, TCP 9.7, copies 1.7 and checksums 1.0; etcd took 4.4 with its share of TCP. After the first four changes below it had 30.0, of which 17.1 send, receive, seal and open objects.
That is the roofline with these hops and this cipher: 0.40 of 90693ca's 42.5 ms there. The target leaves 10.5 ms for the rest, which takes 13.0 in a flat profile.
No change removed bytes: the links carry 23.4 MB per segment (90693ca: 27.7), and the servers send about 35 Mbit/s per channel.

Four runs of one binary gave 34 to 44 ms on the busy machine. So a scratch build switched each change on and off every 400 ms, by a hash of the wall clock, in all servers at once.
A regression of each slot's CPU time on the switches and the bytes, over three or four runs, has a standard error of 0.2 to 0.3 ms.

| Change | ms per segment | Decision |
| --- | --- | --- |
| Commits and heartbeats of all servers at the same instants | -1.9 | Kept. With 1,000 channels and 0.1% payloads it saves 6%, but a source's save takes 83 instead of 77 ms (p99 179 instead of 159). |
| A brief peak gets two processors for 1 s, instead of five for 10 s | Two cost 1.9 and 2.4 more than one, and four 4.3 | Kept; the rule itself was not timed. A trace showed servers with four processors for much of a run, which fits the two modes. |
| The client's calls confirm the etcd member | -0.5 | Kept |
| An exact `SO_RCVLOWAT`, set only before a wait | -0.2, within the error | Kept |
| Seven TLS records per write instead of eight, which needed a third packet | -0.2 and -0.3 | Kept |
| 2 MiB are synced without waiting for the interval | +0.3, twice | Kept: a source's save took 82 instead of 99 ms. A series on a disturbed disk showed no gain. |
| Huge pages for the heap | -3% and -5% without TLS | Kept. One server's pages were collapsed during a run and compared with the other two. Those of the code gained nothing. |
| Reads of 512 KiB; writes of 512 KiB; `TCP_CORK` | -0.3; +0.1; +0.7 | Dropped |
| Peer writes of 256 KiB; of 1 MiB; opening records from a staging buffer | +0.4; +0.2; +0.4 | Dropped |
| Low watermark of at most 256 KiB; 4 MiB; Reno instead of BBR | +0.9; 0; +0.9 | Dropped |
| Workers use a low watermark; cork their uploads; align their heartbeats | -0.1; -0.1; 0 | Dropped |
| All periodic loops aligned; a scheduler tick of 20 ms; no checksum at the second holder | +0.2; -0.2; +0.1 | Dropped |
| Disk commits every 40 ms; every 50 ms, before etcd's; without a limit on their size | -0.5; -0.3; -0.6 | Dropped: they cost latency. |
| Disk writes hand their processor over at once | +0.5, 0 and +0.4 | Dropped |

Go 1.27.3 has no VAES code for GCM either, and no AEGIS module was tried. Nearly all runs on two 8-core machines failed, probably because their disks were too small.

| Series | 90693ca, ms | New build | ms | Ratio | `source_publish_ms_p99`, old | New |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 35.0, 42.2, 51.2, 50.7 | With the first, third and fourth change | 29.5, 39.0, 39.1, 31.3 | 0.76 | 216, 157, 160, 160 | 154, 195, 216, 172 |
| 6 | 41.6, 40.4, 44.4, 39.9 | All seven | 29.7, 29.9, 30.5, 32.1 | 0.74 | **776**, 159, 155, 143 | **924**, **792**, **280**, **733** |
| 7, new first | 36.9, 56.6, 45.8, 43.9 | A later one | 28.9, 28.6, 33.9, 35.0 | 0.70 | **621**, 265, **930**, **929** | **645**, 144, **1,910**, 218 |
| 8 | 40.9, 38.3, 43.6 | The final one | 29.6, 33.7, 32.8 | 0.80 | **638**, 154, **382** | **707**, 176, 173 |

No run had a violation. The host was short of CPU time in the second and third old run of series 7, which flatters its ratio. I do not know whether series 8 is worse by noise or by later commits.

**The sources' p99 follows the disk.** In the bold runs, and only there, its mean write time rose from 0.4 ms to between 5 and 38 ms, after 28 s or more. Both commits write 18 GB, and both are affected.
In the other runs the medians are 159 ms for 90693ca and 175 ms for the new code, so about 15 ms of regression remain.

Without TLS, the build of series 7, or one just after it, took 19.7, 20.4, 19.7 and 19.4 ms against SeaweedFS's 43.6, 46.9, 48.1 and 56.6, beside other load. Two shorter runs took 16.3 and 22.1 against 46.6 and 41.8.
The series on the final build is invalid, because another benchmark shared its cores: one run had 130 violations (the first a late listing), and the others took 26.1 and 26.2 ms against 53 to 61. Commit 5ad7c24 was not measured again.

`make bench-edge` at 110,000 requests/s alternated abf0b7b, which passed three times, and the branch, which passed twice and once answered only 104,700 while its vCPUs waited 55 s for the host.
The servers took 6.1, 6.1 and 5.8 against 5.7 and 4.9 ms per segment, with a sources' p99 of 320, 205 and 214 against 290 and 301 ms, and 1.5 against 2.0 GB of memory.

Open: a server at a steady 1.3 cores now has two processors instead of four, and one such server was drained after an election. A change that restored its headroom was unmeasured, and so reverted. [Release 0.4.0](server-cost.md#changes) built three of these changes again.

### The branch against 5ad7c24

The scenario `cost.yaml`, with TLS, alternating on an idle 32 vCPU VM. All six runs were valid and had no violation.

| Commit | CPU ms per segment | `capacity_share` | `append_interval_ms_max` | 720p60 `publish_ms_p99` | `source_publish_ms_p99` |
| --- | --- | --- | --- | --- | --- |
| 5ad7c24 | 61.6; 58.3; 62.2 | 1.000; 1.000; 1.000 | 6,500; 6,245; 6,918 | 6,063; 5,237; 6,305 | 625; 85; 84 |
| The branch | 28.4; 30.3; 34.2 | 1.000; 1.000; 0.965 | 4,291; 6,008; 4,953 | 3,864; 4,718; 4,393 | 189; 742; 844 |

The ratio of the medians is 0.49. The sources' p99 is worse again, 742 against 85 ms; the disk's latency was not recorded.
The last run counted 463 segments instead of 480, of which none was shed or missed. The cause was not traced.
