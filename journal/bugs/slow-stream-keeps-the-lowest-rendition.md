# A slow stream in a small pool kept its lowest rendition until the deadline

- **Found by** `TestLowLatencyViewersDoNotStallThroughSheddingAndItsEnd/large_workers`, which failed now and then with a gap at second 4. Its first 9 s alone did so in 3 of 130 runs.
- **Symptom.** In low latency, 160p30 had a gap soon after a cold start or a slowdown, although the pool could encode it many times.
- **Cause.** A trace showed one stream with all four renditions on a worker whose speed was still assumed. It took 0.77 s for each part of 0.5 s. The scheduler knew that after the first part, but shortens a slow stream only if a pool of up to 12 has two workers with free slots. A hedge needs a silence of 0.8 s.
- **Fix.** A stream that has the lowest rendition beside others is shortened or replaced in any pool, since that rendition may preempt.

| Simulated pool, runs with a gap in 160p30 | Before | Only replaced at the last moment | Also shortened |
| --- | --- | --- | --- |
| 6 workers of 4 slots, 400 seeds | 14 | 4 | 0 |
| 2 of 8 slots, load 0.85, 150 seeds | 25 | 7 | 5 |
| 8 of 4 slots, half of them at half speed for 8 s, 100 seeds | 30 | 14 | 0 |
| 24 of 1 slot, 150 seeds; 1 of 8 slots, 100 seeds | 0 | 0 | 0 |

- **Cost.** `capacity_share` changed by -0.0002 to +0.001 in those pools. The five runs with two workers are not traced.
- **Test.** `TestSlowStreamInASmallPoolReleasesItsLowestRendition`. The virtual cold start then passed 260 of 260 runs.
