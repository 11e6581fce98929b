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
