# A public recording contained members' video

**Found by** an independent test of the fixes of access control, by a model. Never released.

**Symptom.** With keyframes every 12 s, a channel became public inside a GOP. The new recording's first fallback segment held 8 s of signed video, and its source began undecodable.

**Cause.** An item's first revision was that of its first source. A fallback also contains that source's preroll.

**Fix.** The first revision of a recording or a live clip covers the preroll, and the public recording starts once that is public.

**Cost.** The rest of that GOP stays in the signed recording.

**Test.** `TestPublicRecordingStartsAfterTheLastSignedGOP`, `TestFirstRevisionOfARecordingCoversItsPreroll` and `TestFindFirstRevision`.
