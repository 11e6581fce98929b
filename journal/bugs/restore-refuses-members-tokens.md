# After a restore, tokens opened no signed recording of a public channel

**Found by** an independent test of the fixes of access control, by a model. Never released.

**Symptom.** A member's token got 200 before a restore into a new cluster, and 403 after it.

**Cause.** A backup had `playback_ids` only for channels that were signed at that time.

**Fix.** It also has those of a channel with signed periods or former IDs, and a restore takes them under any policy.

**Cost.** Up to eight IDs for each such channel.

**Test.** `TestTokenOpensSignedRecordingsOfAPublicChannelAfterRestores`.
