# A rolling restart lost the last thumbnails

**Found by** an independent test of the operator's procedures, by a model.

**Symptom.** Without workers, 10 to 18 of 18 live channels had no thumbnail after two rolling restarts by the manual.

**Cause.** A copy under 4.5 s old was not repaired, and a repair's copy counted as new. Nothing told the operator to wait.

**Fix.** A picture of any age is repaired, and counts as `under_replicated` until then. The count omits pictures while their holders refuse them, so that no drain waits for ever.

**Cost.** After a change of the servers, each copies up to 100 pictures per sweep that a successor might soon have replaced. A step of a rolling restart waits for that.

**Test.** `TestLastPictureSurvivesRestartsThatWaitOnlyForTheCount`, `TestPictureThatAHolderRefusesIsNotCounted`.
