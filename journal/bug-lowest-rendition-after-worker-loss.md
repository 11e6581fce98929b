# Worker loss left gaps in the lowest rendition

- **Found by** the benchmark of borrowed cores with FFmpeg, by a model.
- **Symptom.** 96 cores that lost 16% and then 50% of their hosts missed 26 of 960 segments of 160p30.
- **Cause.** A host that became busy, and reported its slow progress, lost half of its slots as if it had lied. And the plan filled the slots with higher renditions, with no room for the lowest rendition of the segments yet to come.
- **Fix.** An aborted encode that is more than a quarter done is no contradiction. The plan counts the lowest rendition's work 1.5 times. Simulated on 96 cores that lose two thirds and then slow down, four variants with 40 seeds each had 296 gaps before, 234 with the first change and 165 with both. It was not measured with FFmpeg. **Gaps remain** where little more than the lowest rendition's need survives.
- **Cost.** The second change adds about 0.3 points of misses above the lowest rendition in those runs. With 10% of lying workers, 1 of 40 seeds had one gap in 160p30, against none before this group of changes.
- **Test.** `TestAbortedEncodeThatReportedItsProgressKeepsTrust`, `TestPlanLeavesRoomForTheLowestRenditionOfLaterSegments`. `TestLowestRenditionSurvivesTheLossOfMostCodecCapacity` shows the rest, and is expected to fail.
