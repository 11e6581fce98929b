# An identical retry of a segment without audio got 409

**Found by** an independent test, by a model, as a lead from reading the code. A test then confirmed it.

**Symptom.** A numbered segment without audio frames was saved, the next one had other audio, and a late retry of the first got 409 instead of 200.

**Cause.** Such a segment gets silence in the audio format of the channel's newest segment. That had changed, so the retry was repaired to other bytes.

**Fix.** The owner's description lists the broadcast's segments whose format differs from the newest. A retry is repaired with the format of its saved segment.

**Cost.** An optional field in a call between servers. While the owner runs 0.3.0 it is absent, and the old behaviour remains.

**Tests.** `TestRetryOfASegmentWithoutAudioSucceedsAfterAudioBegins`, `TestDescriptionHasTheEarlierFormatsOfTheBroadcast`.
