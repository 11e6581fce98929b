# An upgrade applied old bans to broadcasts that had long expired

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** Channels had been banned while offline in release 0.4.0, and the bans lifted. After an upgrade with all servers stopped, 24 of their 24 recordings were hidden for good, and each channel had false evidence.

**Cause.** A log of version 4 [does not say](upgrade-repeats-bans.md) which windows have left the history, so only the store's floors removed them after a replay.
The new release keeps segments 5 s longer than the stored checkpoints reach, so for those seconds its floors were 0. A longer `retention` in the new files did the same in a rolling upgrade.

**Fix.** The claim of such a log removes the windows that precede the oldest checkpoint, whatever the retention is now. Delaying only the ban's commit would not suffice, since readers see a pending ban too, and cache it.

**Cost.** A claim of such a log may read one more key.

**Test.** `TestRestartFromVersion4BansOnlyTheWindowsOfTheRetention`.
