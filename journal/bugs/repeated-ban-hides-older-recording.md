# A repeated ban hid an older recording

- **Found by** an independent test of the upgrade's fixes, by a model. No release had it.
- **Symptom.** After an upgrade from 0.4.0, an admin banned a channel, raised `retention`, and sent `disabled: true` again. A recording that the ban had not covered stayed hidden after the lift.
- **Cause.** Each such request [withdrew the items of format version 4](upgrade-loses-ban-history.md) from the `retention` in effect at that time.
- **Fix.** Only the request that disables an enabled channel does. It costs nothing.
- **Test.** `TestRepeatedBanHidesNoFurtherRecordingOfFormatVersion4`.
