# A setting that release 0.4.0 had stored made its backup invalid

**Found by** an independent test of the fixes of restores, run by a model.

**Symptom.** A backup with `encoder.synthetic.decode_cost` outside 0 to 10 got 400, and nothing was restored.

**Cause.** That release accepted any number, which a cluster with FFmpeg never uses. The [new validation](invalid-setting-ends-workers.md) also applied to backups.

**Fix.** A restore skips such a value with a warning, as a running server ignores it.

**Cost.** None.

**Test.** `TestRestoreSkipsTheInvalidSettingThatAnEarlierReleaseStored`.
