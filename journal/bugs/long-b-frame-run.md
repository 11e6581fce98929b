# Renditions of a run of B-frames that outlasts a segment

**Since 0.4.0.** Fixed. A segment is timed by its DTS, which may be lowered, so a whole run stays in one segment, and [repeated pictures](../timeline-model.md#still-screens) fill the following ones (`TestRenditionsOfVeryLongBFrameRuns`). The rest describes release 0.3.1.

- **Found by** the tests of [low frame rates](low-frame-rate.md), written by a model.
- **Symptom.** At 0.5 fps with three B-frames, at 1 fps with four, or with a gap of seconds inside a run below about 10 fps, a rendition shows the frame that ends a run before the run's last frames. The source and the sound are right.
- **Cause.** A segment lasts at most 4.499 s, so the run is cut. A job cannot see the next segment.
- **Fix.** None for the order. The jobs of open GOPs [no longer fail](short-input-after-recovery-point.md).
- **Cost.** None.
- **Tried or rejected.** Cutting only between runs is impossible, since each run is longer than a segment. A job would need frames of a later segment, which does not exist when the job starts. The reverse was considered but not built: a later job could show the frame that ends the run, from its preroll. But servers and verifiers of every release require a result to have the frames of its own segment, so they would refuse both results. With unchanged frame counts, one picture of each run would be lost instead.
- **Test.** `TestRenditionsOfVeryLongBFrameRuns`, which is expected to fail.
