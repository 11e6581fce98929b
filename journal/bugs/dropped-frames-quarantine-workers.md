# Dropped frames in open GOPs got healthy workers quarantined

- **Found by** an independent test of the fixes to ingest, by a model. Version 0.3.0 passed that case.
- **Symptom.** A sender with open GOPs dropped the last 19 frames of each 60. Within 50 s, 4 of 6 healthy workers were quarantined. Intra refresh showed it too.
- **Cause.** After lost frames, FFmpeg's pictures depend on the range that it decodes, and it logs no error. Since [an earlier fix](valid-source-quarantines-workers.md), a verifier compared the worker's result with a decode of the window, but its own with a decode of the whole slice. Only the worker's then differed.
- **Fix.** Within the window, both results are compared with the same thumbnails.
- **Cost.** Checks of such windows are inconclusive.
- **Test.** `TestVerifyAccusesNoWorkerAfterDroppedFramesInOpenGOPs`.
