# Channels per borrowed core, by version

## Method

The clip is `make-clip late-gameplay`, which was first rendered for these runs. Each version ran `bench-workers` with 14 workers of two cores, the servers on four more, and their data in memory.
The VMs had 32 vCPUs of AMD EPYC family 25. A run is one calibration and one trial, of which 28 s are measured. Its load follows the version's previous run: higher after a pass, lower after a failure.
Two versions alternated in each series. Economy and slow settings were off.

One channel is 0.11 to 0.13 times the reference, and the reference's own count drifted from 7.3 to 9.8. So these runs bracket a limit only to about 7%.

## All runs

| Series | Version | Channels, reference's | Times the reference | 720p60 on time | Unused cores |
| --- | --- | --- | --- | --- | --- |
| 1 | 5ad7c24 | 6, 7.3; 3, 7.5; 1, 9.8 | 0.82; 0.40; 0.10 | 0; 0; 0% | 84; 93; 95% |
| 1 | a73e13ed | 15, 7.5; 13, 7.6; 14, 8.8 | 2.01; 1.71; 1.60 | 84; 100; 100% | 5; 12; 16% |
| 2 | Release 0.3.1 | 12, 8.1; 12, 8.5; 14, 9.2 | 1.49; 1.42; 1.51 | 74; 100; 100% | 6; 16; 1% |
| 2 | 5005dbab | 15, 7.8; 17, 8.8; 17, 9.0 | 1.92; 1.93; 1.89 | 100; 98.3; 100% | 8; 6; 18% |

- **5ad7c24 delivers no whole ladder with its defaults.** It encodes each rendition as one job on one thread, and 720p60 misses its deadline even for a single channel.
  Two threads per job (`--slots 1`) would probably meet it, and were not run. Its first two runs also broke today's limit of 6 s between appends, five times and once. No other run had a violation.
- **Series 1** set its loads by channel count, which the drift made too low. It also had [the costly polling](burst-pauses.md#the-cost-of-polling), and in its first two rounds the vCPUs waited for their host for 1 to 5% of the time.
- In series 2 they waited for 1.7% of the failed run of 0.3.1, and for at most 0.3% otherwise.
- **The target of 2.0 is missed.** With every core busy, the CPU time of series 2 would give 2.09, 2.03 and 2.32 times the reference, and 1.68 and 1.53 for the passing runs of 0.3.1. The highest figures are probably drift after the calibration.
  The channels had 1.87, 1.65 and 1.65 cores each, against 2.33 and 2.0.

## Bitrate for equal SSIM

`benchmarks/quality` of each version, on that clip in two slices, against the reference. The CPU time is from one run on a busy VM.

| Settings | CPU time | 720p60 | 480p30 | 360p30 | 160p30 |
| --- | --- | --- | --- | --- | --- |
| Release 0.3.1 | 0.61 | -6.0% | -5.5% | -3.6% | -7.0% |
| Full effort | 0.50 | -1.3% | -3.3% | -3.0% | -8.0% |
| Economy | 0.42 | +2.0% | +2.6% | +4.4% | +0.4% |
| Slow | 0.98 | -20.0% | -17.0% | -16.1% | -13.6% |

One trial of 5005dbab with default settings had 17 channels on 28 cores, or 1.65 each, and a Zipf 1.1 audience. Every ladder was whole for the 72 s measured, without economy settings.
Slow settings covered 2% of the channels and 9% of the viewers on average, which fits the most watched channel, with a third of the viewers, for the last quarter of that time.

Weighting the table by those shares, 720p60 needs **3% more than with 0.3.1 over the trial, and 2% less while that channel is slow.** They are equal when a quarter of the viewers get slow settings.
That is arithmetic: the trial's own pictures were not compared, and slow settings in four slices would lose about 2 points. The pool had 13% of its cores idle; on a slower VM it would have none.

## Not repeated

The encoder and the scheduler's handling of losses did not change, so economy settings, the other clips and the losses of hosts keep [their figures](encoder-cycles.md#results).
These are of release 0.3.0, and were not measured since:

| Measure | Worker cores | Runs | Worst | Target |
| --- | --- | --- | --- | --- |
| `capacity_share`, synthetic encoder, 20% too much demand | 256; 24 | 3; 2 | 0.970; 0.9498 | 0.95 |
| The same while 16%, then 50% of the hosts vanish and 25% get busy | 128 | 1 | 0.912 | 0.92 |
| 720p60 on time with slices, keyframes every 2 s; 4 s | 16 × 0.4 | 1 | 40%; 3% | |
| Slowdown of the host's bursts on half of its cores | 24 | 1 | 1.1% | 5% |

On those throttled cores, slices spent 30 to 51% on repeated decoding.
