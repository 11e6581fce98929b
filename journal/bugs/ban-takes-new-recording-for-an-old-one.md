# A ban took a new recording for one of format version 4

- **Found by** an independent test of the upgrade's fixes, by a model. No release had it.
- **Symptom.** `record` was set during a broadcast with open GOPs, whose publisher then vanished. A ban 135 s after its last segment hid the recording for good, although `retention` was 2 minutes.
- **Cause.** A recording whose first 30 s start at a recovery point stored no `FirstRevision`. That marks the items of format version 4, for which a ban [counts from the last write](upgrade-loses-ban-history.md), here `reconnect_window` later.
- **Fix.** It stores the window's ID, which every other reader already used in place of 0. It costs nothing.
- **Test.** `TestRecordingWhoseLeadNeedsAPrerollHasAFirstRevision`.
