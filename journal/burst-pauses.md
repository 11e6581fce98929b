# Pausing the encoders during the host's bursts

## Problem

A host's bursts on all cores took 29 to 42% longer beside idle-priority encoders, against a target of 5% ([the bug](bugs/bursts-wait-beside-idle-encoders.md)).
The delay has two modes. Of 24 bursts of two `xz` processes beside two idle-priority loops, 14 waited 15 to 38 ms, as they do alone, and 10 waited 98 to 153 ms.
Our reading is that two of the host's threads then share a CPU while another runs only encoders. A CPU pulls waiting threads at once only when its run queue becomes empty; otherwise they wait for the periodic balancing.
The kernel had no scheduler statistics or tracing, so this rests on the experiments below. The long mode was rarer while the machine's other CPUs were loaded.

## Options

Two CPUs of a busy 32-vCPU VM with Linux 7.3. The variants alternated 20 to 30 times, and each change has a standard error of 2 to 7 points.

| Idle-priority work | Without | Variant | With |
| --- | --- | --- | --- |
| Loops, stopped by a process of normal weight | +19%; +14% | One stop of 5 or 10 ms; of 20 ms, 10 ms into the burst | +14%; +15% |
| | +19%; +14% | Stopped from then until its end | +4%; +3% |
| | +19%; +14% | 2 ms in every 20; 4 in 20, 8 in 40 | +9%; +2, +4% |
| Loops, stopped from their own session | +28% | 0.3, 1 and 5 ms after every 10; 1 and 4 ms after every 20 | +5, +3, +1%; +4, +5% |
| Resident encoders, on the host's CPU time | +13%; +5%; +11% | 1 ms after every 20 | +10%; +4%; +4% |
| | +11% | 4 ms; stopped while the host is busy | +5%; +7% |

One stop is not enough, because later wake-ups stack the threads again. [Stopping for the whole burst](guest-worker.md#bursts-on-all-cores) needs the number of runnable threads on the worker's own CPUs, which Linux does not give.
With a wrong count it would starve the encoders, whereas **a wrong pause of 1 ms in 21 costs 5%.**

The first trigger was the host's CPU time above the slots that the worker had returned. It is blind to the commonest case: threads that wait on exactly the returned CPUs.
So the worker pauses while the host uses a quarter of the CPUs and the machine has more runnable threads than the worker has CPUs.
Only user time counts. With system time, rounding to 10 ms in two columns made an idle host look busy. So work under `nice`, or mostly in the kernel, causes no pause.

## Results

`bench-workers -own-work 8:600ms` with five channels on 8 cores, for 17 to 20 pairs each. The three builds of a73e13ed ran side by side on an otherwise idle 32-vCPU VM, and rotated their CPUs. No run had a violation or missed 160p30.

| Pause | Change of the job's time (± 2 to 6) | Encoders' cores during the job | `capacity_share` |
| --- | --- | --- | --- |
| None | +31, +37, +53% | 2.2, 2.4, 2.8 | 0.34, 0.36, 0.50 |
| **1 ms** | +15, +17, +16% | 1.5, 1.7, 1.6 | 0.31, 0.40, 0.56 |
| 4 ms | +18, +11, +13% | 1.3, 1.4, 1.4 | 0.32, 0.32, 0.44 |

The longer pause gains no more than the error, and costs capacity. **The target is still missed.** Probably the rest is the first 20 to 40 ms of a burst, and the worker's own low weight: during a burst, its polls came up to 180 ms late.

## The cost of polling

A poll takes 0.6 ms and 13 context switches in a Go process on these VMs, of which reading `/proc/stat` is 0.06 ms. At 50 polls a second, the worker's share of idle hosts with two cores was 3.0 to 3.3%.
So it polls four times a second until the host is busy, and for 10 s after that at the full rate. The share is then 1.6 to 1.8%, and 1.5 to 1.7% with release 0.3.1 in the same series.
A burst after 10 s of quiet is therefore unprotected for its first 250 to 500 ms. The table above predates this; its bursts were 0.6 s apart.

A trial of the first trigger with three servers on the worker's two CPUs is invalid: etcd lost its quorum twice, which caused 34 violations. Other tests were using that disk, and the logs were not kept.
