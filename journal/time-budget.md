# Where the time goes

The main job at full size: 3,000 channels and 5,000 one-slot workers at a load of 0.9, with all bytes and TLS, for 165 s. That is [run 9](separate-machines.md), on commit e32e17a6.
It had 144 servers of 3 vCPUs (AMD EPYC, family 25), three machines for etcd and 78 for the load. Encoding is a timer, and a user-space tunnel joins the machines.
**The run failed and was invalid**; the last section says why. The valid run 4, with a third of the size, had nearly the same medians: 225, 406, 37, 2,255 and 68 ms in the order below.

## One segment

`bench` reports these phases as `phases_ms`, in milliseconds. The limit assumes 215 MB/s per link, as [measured earlier](scaling.md#real-bytes) on such machines, a round trip of 2 ms and a sync of 1 ms.

| Phase | Limit | How it is counted | Median | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- | --- |
| Save | 37 | 3 MB twice, a sync, a commit | 222 | 517 | 2,062 | 16,329 |
| Queue | 0 | An idle worker exists | 261 | 950 | 1,699 | 5,177 |
| Fetch | 9 | Half of the source | 37 | 158 | 1,021 | 27,068 |
| Encode | 2,200 | 6.0 slot-seconds in the 2.7 slices that the scheduler chose | 2,253 | 2,961 | 3,475 | 5,256 |
| Result | 18 | 1 MB twice, a sync, a commit | 73 | 247 | 767 | 5,352 |
| **Sum of the medians** | **2,264** | | **2,846** | | | |
| From the save to the rendition's listing | 2,227 | | 4,021 | 4,318 | 5,138 | 33,710 |

The work takes 1.26 times the limit. A finished rendition then waits for its fixed offset, which keeps appends [even](deadline.md), so the listing takes 1.8 times.
Of a save's 222 ms, the owner's commit takes 82: half of `commit_interval`, and 32 ms in etcd. [Low latency](streams.md) has its own table.

## The machines

Half of the servers, 90% of them and the last one answered within these times:

| Phase | Median request | Slowest 1% |
| --- | --- | --- |
| Save | 220; 267; 370 ms | 1,823; 3,322; 5,736 ms |
| Result | 72; 94; 125 ms | 733; 998; 1,571 ms |

From `/proc` on each machine, in seconds 24 to 120, with the servers ranked by their median save:

| Share of the vCPUs | The first 90% | The last 10% |
| --- | --- | --- |
| Sparecast | 15% | 15% |
| The tunnel and the kernel's network | 36% | 33% |
| Withheld by the hypervisor | 5% | 11% |
| Idle, waiting for requests | 44% | 41% |
| Disk busy | 5% | 5% |
| Sent; channels; weight | 98 MB/s; 21; 0.89 | 80 MB/s; 18; 0.64 |

The last servers were slower machines, and had already given work away. Workers spent 92% of their time on accepted results and 3% on discarded ones, and waited for jobs or transfers for 5%.

| Resource, per segment | Limit | Measured | Where the rest goes |
| --- | --- | --- | --- |
| Bytes sent | 14.6 MB | 18.6 MB | Estimated from the counters: picture checks 1.1, overlapping slices 0.7, the sampled viewers and repeated fetches 0.6, hedged and repaired copies 0.4, reads from peers and calls the rest |
| Server CPU | [19 ms](../docs/performance.md#bytes-and-memory) | 86 ms | The cipher 20%, system calls 23%, copies and checksums 7%, handshakes 6%, allocation and scheduling 11%. A server with 21 channels is mostly fixed cost: three servers need 34 ms. |

## What follows

- **The servers mostly waited, and their links were the limit.** So the work went into [how they react to full links](full-links.md), and not into CPU time.
- **The tail is the load machines'.** 116 of the 120 violations that the report lists belong to five of the 78 load processes. The hypervisor withheld up to 38% of such a machine's time, and two had late timers. In the steady state the servers missed 0.1% of the entries.
- With 0.1% of the bytes, [at ten times the counts](separate-machines.md), CPU time is flat: no request path has over 8%. Only TLS handshakes stand out, with 24% in the 5 s after a server's failure.

[Run 15](separate-machines.md#where-the-time-goes) repeats these tables with the later matching and admission. Before it, the job ran at a third of the size, with links 70% full ([run 10](separate-machines.md)). Its medians were 465, 218, 76, 2,357 and 151 ms in the first table's order, and its slowest 1% 1,512, 2,384, 1,154, 4,470 and 1,080 ms.
The servers were idle for 45% of their time and lost 19% to the hypervisor, so the links' queues still stand in the way.

What stands in the way of a lower delay in standard mode is the fixed offset, not the hardware.
