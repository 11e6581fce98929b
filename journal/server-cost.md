# Server cost in release 0.4.0

**Targets.** With real bytes and TLS, 0.75 of commit 5d09251's CPU time per segment; 16 MB sent per segment on twelve servers; 2 GB per server at peak counts; and 60 servers at 1.2 times the cost of six.
`benchmarks/cost/run.sh` has the cases.

## Roofline

From a profile of three servers at 40 segments/s (AMD EPYC, 38.5 ms per segment, with a third of 720p60 shed). A segment must be sent as two copies' worth (5.8 MB to the second holder, 5.8 to a cache) and 3.0 MB to workers, and received twice.

| Work | ms per MB | MB | ms |
| --- | --- | --- | --- |
| AES-GCM, without VAES | 0.37 | 26.2 | 9.7 |
| The kernel's sending, which clears and copies each page, and receiving | 0.31 | 26.2 | 8 |
| Checksums | | | 1 |
| **Floor with these hops** | | | **19** |

The handlers that move bytes took 59% of that profile, or 23 ms. The rest is flat: etcd 11%, playlists over HTTP/2 6%, workers' sessions and the scheduler 5%, the runtime 5%.

## Changes

None of the second round of [the discarded branch](tls-cost.md#second-round) on commits, processors and records was in 0.3.1. These three are built again. Their single gains are the ones measured then; I did not measure them apart again.

| Change | Gain |
| --- | --- |
| [The edge fetches from a holder](edge-timeouts.md), and so does the load tool | 18.3 MB sent became 15.7 on three servers (one run each, on different machines). |
| Commits and heartbeats follow the wall clock's phase | 1.9 ms |
| One busy sample keeps its processors for 1 s instead of 10 s. A load of 2 s keeps them, which the branch's version did not. | Up to 4.3 ms |
| Seven TLS records per system call instead of eight | 0.2 ms |
| The buffer ring restarts after 12 s | At peak counts the ring was 768 MB of a server's 1,650. With real bytes it still fills. |

Not rebuilt: huge pages for the heap, which cost 0.5 GB at peak. Not attempted: an own AES-GCM with VAES, the largest remaining gain, because it would be unreviewed cryptography. This kernel has no TLS module.

## Runs

On a 32 vCPU VM whose disk could not take 460 MB/s, with commit a4f1e02. Its host was short of CPU time in the first four of six rounds.

| Case | Runs, in order | Verdict |
| --- | --- | --- |
| `cpu`, 5d09251 | 36.1, 41.1, 30.1 ms at `capacity_share` 0.38, 0.88, 0.45 | Invalid: both shed for the disk. |
| `cpu` | 42.9, 30.3, 32.1 ms at 0.30, 0.35, 0.39 | Invalid likewise |
| `bytes` | 15.2, 15.9, 15.9 MB at 0.91, 0.99, 0.92, with 25, 0 and 40 violations | Met in the clean run, narrowly. The others listed entries late, with sources at 2.6 s or more, probably for the disk. |
| `peak` | 1,790 MB with 14,545 violations, while the vCPUs waited 478 s for the host; 1,625 MB without any | Met |
| `six` | 15.5, 13.6, 12.0 ms | Valid |
| `sixty` | 20.8, 20.0, 21.0 ms, with thousands of violations and the load tool seconds late | **Missed, or not measurable on 32 cores.** In one profile, peer streams of objects were 1% and scrubbing 2%; no part stood out. |

A store on tmpfs is no way around a slow disk: its page faults were a third of the servers' time. Side by side on it, with the load tool short of cores, 5d09251 took 51 and 59 ms at `capacity_share` 1.03 and 0.92,
and the new code 51 and 59 ms at 0.65 and 0.76. I did not trace why it shed more; alone on more cores it shed nothing.

**The CPU target is not shown.** The last series alternated the two on a loop device in memory, on four cores of a machine with a load of 80. That disk's size admitted 99 of the 160 channels in every run, and none had a violation.

| Commit | ms per segment | Sources' p99, ms |
| --- | --- | --- |
| 5d09251 | 48.0, 82.1, 115.2 | 735, 988, 1,302 |
| 0d0af44 | 53.5, 51.9, 48.3 | 281, 741, 249 |

The ratio of the medians, 0.63, only reflects the noise in the old runs; that of the best runs is 1.0. The single gains above add up to about 0.8. It needs an idle machine with a disk of 500 MB/s.
Two smaller series were stopped: on one busy core the old commit had 67 violations, and on two the new one had 77.
