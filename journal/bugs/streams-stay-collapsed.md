# Low-latency channels stay without renditions after slowdowns

- **Found by** an independent test of workers, by a model.
- **Symptom.** After three slowdowns, none of 288 lowest renditions was published, with 2.3 times the capacity that they need.
- **Cause.** `matchFeed` starts every lowest stream, however full the worker is. All become late, and each retry decodes from the keyframe again.
- **Open.** Some channels would have to be given up to save the others. No fix has been built.
- **Expected failure.** `TestLowestStreamsRecoverFromSlowdownsOfTheirWorkers`.
