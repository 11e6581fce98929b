# Dropped frames got a worker of 0.3.0 quarantined

- **Found by** an independent test of [an earlier fix](open-gop-loss-shifts-renditions.md), by a model. No release had it.
- **Symptom.** During an upgrade, five new workers quarantined an old one over an intra refresh with dropped frames.
- **Cause.** Its pictures after the loss are about 14 frames early, and new verifiers no longer make the same error.
- **Fix.** Before it accuses a worker, a verifier repeats its own encode with the DTS of 0.3.0. If that differs, the source is damaged and the check is inconclusive. This needs no version from the worker, which could lie.
- **Cost.** A verdict of wrong pictures takes a second encode. Verifiers of 0.3.0 can still accuse any worker.
- **Test.** `TestVerifyAccusesNoEarlierReleaseAfterDroppedFrames`.
