# Small steps for nearly full links

## Problem

The [response to a lack of CPU time](essential-first.md#links) also applied to links. With twenty servers whose links were 80% full, a mass start or a server's loss then often shed everything above 160p30.

All runs below are `TestClusterWithNearlyFullLinksSurvivesAPowerLoss`, with tracing: virtual time, 4% of the bytes, 420 channels, 20 viewers, and a power loss at second 28 of 48. A seed does not fix a run's outcome.
The simulated link has one queue and no congestion window. No run on real links was made. No viewer stalled in any run.

## Cause

- **The controller's steps ignored how many servers were saturated.** In one trace, two to four of twenty were, and the line went from the full ladder to 160p30 in 3 s. A signal that came and went also repeated the first step of 22%.
- **The new code sends no more bytes.** Before the fault, links were 77 to 79% full, and 77% with 70a3d63d.
- **After the fault they are about 97% full for 8 s,** with old and new code. The survivors carry a nineteenth more, and the load tool reads each channel's newest source again, through any server: about 13% of the links, by calculation. Repair and hedges add to that. So some shedding is right at 80%.

## Design

For disks and links, the controller's steps are scaled by the share of saturated servers: at least a fifth, and at least three servers. The delay enlarges them only from three quarters.
So the steps for the cores, and all steps in a cluster of three, are unchanged.

Extra traffic [stops](full-links.md#extra-traffic) once a quarter of the probes wait, instead of half. Probes also wait for cores, so a server without CPU time may delay its copies' hedges somewhat earlier; that was not measured.

## Results

Links 80% full. Each cell has `capacity_share`, and in parentheses the violations, all of them late listings. Seeds 11 to 15 were not used for tuning.

| Code | Seeds 1 to 3 | Seeds 11 to 15 | Their means: `capacity_share`, `missed_share`, gaps in 160p30 |
| --- | --- | --- | --- |
| 70a3d63d, with the rule of release 0.4.0 | 0.78, 0.86 (1), 0.78 | 0.88, 0.74, 0.95, 0.50 (10), 0.88 | 0.79, 0.059, 11 |
| Steps as for the cores | 0.59, 0.80, 0.41 (9) | 0.58, 0.71, 0.84, 0.76, 0.79 (2) | 0.74, 0.051, 10 |
| **Small steps** | 0.85, 0.83, 0.83 | 0.78, 0.85 (1), 0.82, 0.86, 0.83 | 0.83, 0.067, 12 |

Seeds 4 and 5 had 0.79 and 0.80 with small steps, and two more runs of seed 1 had 0.84 and 0.74. The mean of `missed_share` for 70a3d63d includes 0.001 from the run that shed half; its median is 0.083. So the cluster is as good as before, within the noise, and varies less.
At 70% full, seeds 11 and 12 had 0.99 and 0.99, against 0.98 and 0.99 for 70a3d63d, with no violation and no gap in 160p30.

## Options

Links 80% full, on seeds 1 to 5. "Quarter" and "half" are the share of waiting probes that stops extra traffic.

| Option | `capacity_share` (violations) | Verdict |
| --- | --- | --- |
| Only the share of probes, at 0.15 | 0.84, 0.60 | Still sheds too much |
| Only small steps, from a tenth; half | 0.70 (4), 0.80 (1), 0.86 (5) | All three had late listings before the fault |
| Steps from a tenth; a share of 0.3 | 0.84, 0.91, 0.75 | |
| **Steps from a fifth; a quarter** | 0.85, 0.83, 0.83, 0.79, 0.80 | Chosen |
| The same, and a saturated server gives up jobs beyond the line, as 0.4.0 does | 0.77, 0.82 (4), 0.87, 0.90, 0.83 | No gain |
| The same as chosen, but the line moves as soon as four servers are saturated | 0.83 (1), 0.62 (2), 0.66 (1), 0.84, 0.64 | Sheds more, and misses no less |
| One server counts 1.25 s later, with steps of 0.4 and jobs given up; half | 0.70, 0.58 | With a share of 0.15: 0.86 (3), 0.89 (3) |
| As chosen, and no hedge for a higher rendition | 0.86, 0.85, 0.83, 0.81, 0.77 | No gain |
| As chosen, and no hedge for a bundle that is only at risk | 0.92, 0.91, 0.92, 0.69, 0.88 | 19 gaps in 160p30 instead of 12 |
| As chosen, and neither hedge for a responsive worker | 0.93, 0.90, 0.87, 0.91, 0.89 (1) | See below |

Late fetches put bundles at risk, and each then fetches its input again for the lowest rendition: those were 424 of 678 hedges after the fault in one run.
The last option had 0.83, 0.83, 0.90, 0.92 and 0.86 on seeds 11 to 15, without a violation, but 17 gaps in 160p30 on average. At 70% it gained nothing, and had 3 and 2 gaps.
The lowest rendition comes before pixels, so it was rejected. It is the commit "Hedge fewer bundles on full links", which the next one reverts.

## What stands in the way

The target of no violation, and of shedding instead of missing within 2 s, is **not met at 80%**. A tenth to a quarter of 720p60 is missed for about 10 s around the fault, before and while the line moves.
One run in ten had a late listing, 8 s after the fault, so the test fails now and then at 80%. It needs `-large`, and is not in CI. The control with one rendition was not run.

Write latency rises only once a queue drops packets, and a commit waits in the same queue as the segments. Moving the line earlier did not help. A bound on the optional bytes in progress, or pacing below the link's rate, is still not built.
