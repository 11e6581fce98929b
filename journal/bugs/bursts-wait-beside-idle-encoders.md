# A host's bursts on all cores wait beside idle-priority encoders (open)

- **Symptom.** `bench-workers -own-work` measured 29 to 53% on 8 cores, against a target of 5%. Other VMs had given [9%, and 8 to 22%](../guest-worker.md).
- **Cause.** The kernel's load balancing, in release 0.3.1 too. Bursts wait in run queues while encoders run on other CPUs: the job's CPU time hardly grows, and pinning its processes removes the delay.
  Idle-priority shell loops have the same effect without Sparecast.
- **Partial fix.** [Brief pauses of the encoders](../burst-pauses.md) leave 15 to 17%. They do not cover the start of a burst after 10 s of quiet, or work under `nice`.
- **Workaround.** Pin the host's processes to a CPU each, or keep the worker off their CPUs with an affinity.
- **Next.** A cheaper poll from a thread of normal weight, so that it can be more frequent. The shipped systemd unit was not measured.
- **Test.** `TestPauserSuspendsOnlyWhileTheHostsThreadsMayWait` covers the pauses. Only timing shows the delay.

## Measurements without the pauses

Four CPUs of a busy 32 vCPU VM with Linux 7.3, which also ran three servers and three RTMP publishers of 1080p60 gameplay. The job is that of `-own-work 4:600ms`, 0.3 to 0.4 s alone, timed by a script.
Each run has 9 or 10 pairs, and a standard error of 7 to 16 points: enough to show that 0.3.1 has the bug, but not to rank the rows. The variants alternated, except for 7bf5519.

| Worker | Change of the job's time | Encoders' cores during the job |
| --- | --- | --- |
| Release 0.3.1 | +31, +34, +35% | 0.8 to 1.1 |
| 7bf5519, before the resident encoder | +21, +54, +6% | 0.7 to 1.0 |
| 717936f0 with the FFmpeg program | +3, +19, +21% | 0.8 to 0.9 |
| With the resident encoder | +32, +25, +14% | 0.8 to 0.9 |
| The same in low latency | +17, +11, +33% | 0.8 to 1.1 |

Shorter runs gave +31% for 0.3.1 and +13% for the resident encoder in 8 pairs, and +71% for low latency in 2. Runs in which the script's setup produced no encodes gave -12 to +13%.
Of about 1,000 samples of runnable encoder threads, all but two had `SCHED_IDLE` and nice 19; a process has normal priority until just after its start. The session always had nice 19.

Without Sparecast, beside four loops with those priorities, in 25 shuffled rounds:

| The job | Alone | Beside the loops | Change |
| --- | --- | --- | --- |
| Four processes; two series | 0.305 s; 0.278 s | 0.398 s; 0.372 s | +30% ± 5; +34% ± 6 |
| Each pinned to a CPU | 0.302 s | 0.307 s | +2% ± 3 |
| Two processes | 0.256 s | 0.266 s | +4% ± 4 |
| Four, while each loop sleeps briefly every 5 ms, so that its CPU pulls work | 0.278 s | 0.345 s | +24% ± 6 |
