# The line broke the shed order while a cluster started

- **Found by** simulating `uneven/deep-shortfall` at full counts, seed 32.
- **Symptom.** In seconds 1 to 3, some channels had 720p60 while others lacked 480p30, for 2.5 s. The limit is 2 s.
- **Cause.** While speeds were being learned, the line fell across two renditions, rose, and fell again without a rest.
- **Fix.** A restore moves to another rendition no sooner than 1 s after a shed. No cost was measurable in the standard scenarios.
- **Test.** `TestLineRestsBeforeItCrossesARenditionAgain`.
