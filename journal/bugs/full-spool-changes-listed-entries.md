# With a full spool, a recording's playlist turned listed entries into gaps

**Found by** an independent test, by a model.

**Cause.** The playlist listed a segment as soon as the live store had it. If neither the archive nor the spool took it before it expired, its page said that it was lost.
A recording that could store no page also dropped listed segments, and gave a growing run of lost ones their mean duration.

**Fix.** The shard's log says up to which segment all files are durable, and playlists end there. A recording that would have to drop a listed segment ends instead, and a new one continues.
The rewindable playlist is therefore about 0.6 s further behind, and pauses while nothing can be stored.

**Tests.** `TestFullSpoolGivesAMarkedGap`, `TestListedSegmentsNeverChangeWithoutPages`. `TestRecordingsFollowReconnectsAndTheSetting` allows 6.5 s from a save to that listing, instead of 6 s.
