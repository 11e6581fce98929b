# Checking pictures without decoding on servers

## Problem

A worker with `--ffmpeg-filter drawbox=t=fill` got black segments published for as long as it ran. Servers must not decode, checks must not delay jobs, and they may cost about 2%.

## What is checked

Published segments, not uploads. A verifier then fetches stored objects with an ordinary capability through any server, and nothing is held in memory.
Each held slice remembers its worker, so a verdict on a joined segment concerns one author. One random rendition of each bundle is eligible, since the first to be published is always the smallest.

## Telling wrong from merely bad

Thumbnails of right gameplay results differ from the source by 0.6 to 2.9 levels, and by 6.3 in one frame at the end of a 160p30 slice. Black differed by 27, inverted by 164.
Noise at a low bitrate has no upper bound, so no threshold is safe, and two verifiers do not help: both see the same bad picture.
A verifier that sees more than 5 therefore encodes the frames itself, and accuses only if its own are right. This also keeps a broken worker from accusing.

- Thumbnails of 64x36 failed: scalers place chroma differently, which gave 5 to 8 levels on saturated edges.
- The first version encoded the whole slice again (up to 2.5 s) and repeated an inconclusive check after 2 s. A pool with only noisy sources would have spent much of its time on that. It is now 20 frames, with backoff.

## How many verifiers

Two agreeing verifiers are too few at scale if wrong workers also lie: at 5%, one check in 400 would remove an honest worker, 25 a minute among 5,000.
An accusation therefore goes to five more, and needs four in five. By the same arithmetic that fails once in 700,000 checks. A liar that clears a wrong worker postpones its removal by an interval,
so intervals halve for 48 s after any removal.

## Where a check runs

| Option | Why not |
| --- | --- |
| Beside the jobs | It slows a running job by 0.5 s, and the encoder already has the lowest priority. |
| In idle time | A pool with a shortfall has none. |
| The worker reports one slot fewer | A one-core worker would count as no capacity for seconds. |
| As an attempt in the verifier's queue | Chosen: the scheduler already predicts that queue. |

These were reasoned, not built. The policy is per server. A server with too few workers asks the others, so three workers on three servers suffice.

## Results

The first version took verifiers in the order of joining, to spread the cost evenly. Its unit test made every twentieth worker wrong, and passed. In a scenario the wrong workers join
together, so some panels held only liars. Verifiers are now drawn at random, and the test makes consecutive workers wrong.

All runs were on one shared 32 vCPU VM. Wrong timer workers also invert their verdicts.

| Run | Wrong workers removed | Slowest, s | Honest removed | Wrong results published |
| --- | --- | --- | --- | --- |
| In order: 5,000 workers, whole servers in virtual time | 250 of 250 | 47.2 | **9** | 5,040 |
| In order: 1,000 workers, real servers | 50 of 50 | 38.9 | **2** | 1,244 |
| Random: 5,000 workers, whole servers in virtual time; no violation or missed deadline | 250 of 250 | 41.1 | 0 | 6,392 |
| Random: the policy alone, 5,000 workers, 40 seeds | All | 41.9 | 0 | |
| Random: 2,000 workers, real servers; invalid, since the machine was overloaded from 95 s | 100 of 100 | 44.8 | 0 | 2,336 |
| 7 FFmpeg workers, of which three turn black, inverted and undecodable; four runs, in order | 3 of 3 | 35.1, 38.9, 34.1, 45.0 | 0 | 23 of 283 segments in the last run |

The machine could not carry 5,000 workers in real time. There the servers were overloaded from the start, and only 2 and 3 of 250 workers were removed: verification needs published results.

In release 0.3.0, a check took 0.55 core-seconds for 1080p60 (`benchmarks/quality`): 2.3% of a worker with one core, and less of a larger one.

## The discarded branch

This section describes [code that was not merged](discarded-branch.md); "now" means on that branch.

On separate machines the overload of the last runs disappeared: three 8-core servers and three load machines carry the full scenario, with TLS and payload scale 0.005, with no violation or missed deadline.

| Run | Wrong workers removed | Slowest, s | Honest removed | Wrong results published |
| --- | --- | --- | --- | --- |
| 5,000 workers | 250 of 250 | 39.5 | 0 | 5,764 |
| 7 FFmpeg workers; three turn black, inverted and undecodable | **2 of 3** | 30.2 | 0 | Not counted; 8 gaps |
| The same, after the fix below; two runs | 3 of 3 | 31.1, 35.6 | 0 | 20 and 16 of 112 |
| 5,000 workers, the final build, another seed | 250 of 250 | 44.8 | 0 | 5,691 |
| 7 FFmpeg workers, the final build | 3 of 3 | 38.8 | 0 | 8 of 105; 3 gaps, not investigated |

The undecodable worker's encodes failed before any upload, so no verifier saw them, and it kept taking jobs. It had already found its own sample wrong each time. It now exits then.

A check took 0.38 to 0.55 core-seconds on idle VMs, and 0.93 in one run on the saturated shared one. Taking the lower of two random offsets shortens the decode, and gave 0.35 to 0.45.
That is not kept, because a picture that freezes is still right at the start of a slice.
