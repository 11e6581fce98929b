# Server CPU per segment

## Problem

The whole system may use at most half of the CPU time that SeaweedFS needs for the storage alone; the goal is a third.
The first version used 0.87 of it. I expected the bytes to dominate. They did not: at 40 segments/s the three servers made 28,000
context switches per second, socket copies were 3.5 of 41 ms, and the runtime's monitor thread and scheduler alone were 11.6 ms.
On a virtual machine each sleep and wake-up exits to the host, and the code then runs with cold caches. (That first profile was per
process, which itself makes switches dearer. Later ones were per CPU.)

## Method

Three servers on 4 cores of an 8 vCPU AMD EPYC VM (family 26), real sizes, 40 segments/s, a 12 s window after 13 s, without the
checker's verdict. The hosts were busy: one binary gave 21 to 50 ms, depending on the machine and the minute. Only the first change
below is clearly outside that noise, so the context switches, which are steady, are given too. The totals in `docs/performance.md`
come from an idle machine with every answer checked.

## Changes kept

Each row switches one change off in the finished code. Medians of 7 or 8 interleaved runs on four machines.

| Without | ms per segment | Switches/s |
| --- | --- | --- |
| Nothing (16 runs) | 30.2 | 7,200 |
| Timer slack of 2 ms | 36.6 | 17,200 |
| Commits to etcd every 100 ms instead of 50 ms | 32.5 | 7,900 |
| `GOMAXPROCS` following the load (fixed at 4) | 32.1 | 8,400 |
| Disk commits every 20 ms instead of 5 ms | 31.6 | 8,000 |
| `SO_RCVLOWAT` while a large body arrives (5 pairs; 30.2 with it) | 31.6 | 8,600 |
| Blocking reloads confirmed by the commit that ends them | 31.2 | 7,300 |
| etcd's database synced every 1 s instead of 0.1 s | 30.6 | 7,400 |
| Heartbeats read at the scheduler's tick | 29.3 | 7,900 |

- **Timer slack.** The runtime's monitor sleeps for 20 µs at a time while any goroutine runs. It starts before `main`, and only a privileged
  thread can set another's slack, so the server executes itself again. `AllThreadsSyscall` would avoid that, but fails in a binary with cgo.
  My first version called `exec` from an arbitrary thread and lost the parent-death signal; the test of `dev` caught it.
  In single runs, 1 ms gave 40.0 and 4 ms gave 36.9, against 47.5 and 52.4. I chose 2 ms, because the monitor also takes processors back from threads that wait for the disk.
- **The two intervals** trade latency for CPU: a listing comes up to 65 ms later.
- **Heartbeats** gained nothing with 267 workers, and I nearly reverted the change. With 2,000 workers and 1% payloads it is 7.7 against 8.3 ms, and 11,000 against 13,900 switches/s (12 runs each).
- **Call streams.** Go's HTTP/2 server scans its open streams for each frame, and each waiting reload is a stream. That was the hottest Go function with 1,200 channels.
  One batched WebSocket per peer took 9.2 to 7.3 ms (1% payloads, one profiled run each).
- **Joined TLS records**, 128 KiB per system call in both directions: 49.5 against 51.8 ms (6 pairs; two earlier pairs were equal). I had expected far more; the cipher dominates.
- **Live streams** are read on a shared 100 ms tick with a raised `SO_RCVLOWAT`. The earlier pause between reads (`ingest-cpu.md`) still let each packet wake the runtime's poller.
  I did not measure this change by itself. RTMP now costs 2 to 4 ms per segment more than numbered uploads (two series, each across machines).

## Tried and dropped

| Option | Result |
| --- | --- |
| Zero-copy sends with `vmsplice` and `splice`, without any protection of the pages | Sends fell from 8.3 to 6.4 ms (profiles, normalized by the control path): at most 7% of the total. |
| `SO_SNDBUF` of 4 MiB | 22.4, 19.6, 21.7 against 25.0, 21.2, 23.2 (idle machine, 80 segments/s). The unchanged variant always ran first and the two unrelated variants below gained as much, so this shows nothing. It would also let each slow viewer hold 4 MiB of kernel memory. |
| CUBIC instead of the machine's BBR | 22.4, 21.3, 19.0 in the same series. That choice is the operator's. |
| `GOGC=300` | 21.5, 23.4, 20.2 in the same series; 7.4 against 7.7 ms with 1% payloads. Not worth twice the heap. |
| One processor | 27.2 and 30.6 against 29.5 and 28.5, with half the switches. A disk call would stall every request. |
| A scheduler tick of 25 ms | 32.9 against 32.4 (6 runs each). |

Zero copy is the only one with a real gain. But the kernel keeps referring to the pages after the call returns, and on loopback even after the acknowledgement.
A slow reader behind a local proxy would get another segment's bytes once the ring wraps. Replacing the pages before reuse is safe, but
must clear 13.5 MB per segment, which I estimate at half of the gain, and depends on huge pages. None of it applies with TLS, which real clusters use.

## Late listings

Three of nine TLS runs of an earlier build broke the promises on listing delay, 30 to 48 s into the run, and none of the three had disk statistics.
(One of three MPEG-TS runs of that series was refused too, for publishing 96.9% of the expected bytes; the limit is 97%.)
I ran TLS six more times on the final code, on an idle 32 vCPU VM, and sampled `/proc/diskstats` and the four server cores every 3 s.

| Highest mean write latency | Highest CPU use | Longest listing delay, source / rendition | Verdict |
| --- | --- | --- | --- |
| Under 1 ms | 40% | 0.17 / 0.22 s | Passed |
| 1 ms | 45% | 0.21 / 0.17 s | Passed |
| 3 ms | 52% | 0.86 / 0.88 s | Passed |
| 10 ms | 48% | 1.7 / 1.8 s | Passed |
| 17 ms | 40% | 2.7 / 2.9 s | One `result_delayed` at 35 s; a server drained itself as slow |
| 25 ms | 44% | 2.7 / 3.2 s | Passed |

The delay follows the disk, not the CPU, and steal time was 0. Each rise began 33 to 36 s into the run, after about 14 GB of writes.
One of three runs without TLS had the same rise, to 27 ms, and passed. The RTMP and MPEG-TS runs end before that point.
So I attribute this failure, and probably the earlier three, to the virtual disk, which holds both copies and all three etcd logs.
That is a correlation: I did not inject the latency or give each server its own disk, and I do not know why the disk slows.

## Result

On the final code, 43.5 ms became 24.4 ms, 0.47 of SeaweedFS's 51.7 ms. An earlier series on another machine gave 41.7, 22.6 and 47.8 ms, the same share.
The goal of a third was missed: copies and checksums alone are about 0.23, and the rest of the profile is flat.
The next gains would be kernel TLS with `sendfile`, fewer source fetches, and reads that go straight to a holder.

## Fixed cost

Three servers with 267 workers and two channels used 0.26 cores, which is 6.6 ms per segment at 40 segments/s (a busy 32 vCPU VM). Shares are of that profile.

| Change | Evidence |
| --- | --- |
| The CPU meter no longer searches each thread for children | 5% of the idle profile |
| A watch on the local member skips nine of ten progress requests | Those requests were 12% of the idle profile |
| One processor below 0.6 cores | Real sizes, alternating, both with `GOGC=400`: 18.4 and 20.1 ms against 24.5 and 24.4 |

The first two were not timed by themselves. With 0.2% payloads, old and new ran at the same time on the same two cores: 15.1 against 12.2 ms, although
the samples of a profile differed by only 7%. With real sizes the three together gained less than the last row promised:

| | Runs, ms | Median |
| --- | --- | --- |
| Before | 24.0, 22.1, 20.9; 23.4 and three failed | 22.8 |
| After, with the other changes of that day | 20.4, 22.5, 22.2; 21.4, 20.1, 19.2, 22.9 | 21.4 |
| SeaweedFS | 47.8, 48.4, 53.2; 48.2, 47.4 | 48.2 |

The ranges overlap, so the gain of 6% is not established. The three failed runs listed entries late from about 34 s on, as under "Late listings"; the disk was not sampled.

Huge pages for the Go heap gained nothing (10.9 against 10.8 ms, small payloads, side by side). With one processor, sending and receiving bytes is 10.4 of 21 ms:
2.6 to workers, 2.3 to peers, 2.2 to viewers and 3.3 received. etcd is about 2 ms, and nothing else exceeds 1.1 ms. Zero copy was not tried again. It is safe only where an
answer proves that the bytes were consumed, which is the second copy: 5.8 of the 20 MB sent, or an estimated 0.8 ms, and nothing with TLS.

## Settings in release 0.3.0

At 40 segments/s, a `commit_interval` of 50 ms cost about 2 ms more per segment, `GOMAXPROCS=8` about 6 ms, and `KEEP_TIMER_SLACK` about 6 ms.
