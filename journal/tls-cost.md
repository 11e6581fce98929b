# The cost of TLS

## Problem and result

The target was 0.65 of commit 90693ca's server CPU per segment with TLS, and 0.36 of SeaweedFS without it. **Both were missed:** 0.73 (28.0, 38.0 and 29.8 ms against 44.6, 40.9 and 36.8)
and 0.45 (20.2, 18.9 and 20.0 against 43.9, 48.4 and 43.9), alternating on an idle 32 vCPU VM. An earlier series on another such VM, before the last three changes below, gave only 0.95
(31.4, 35.9 and 38.0 against 34.0, 37.8 and 39.8). The 38.0 ms run is unexplained; I suspect that a server kept a second processor. Bytes on the links fell from 27.0 to 23.1 MB per segment.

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
