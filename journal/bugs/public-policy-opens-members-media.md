# Making a channel public published its members' video

**Found by** a trial of adoption, by a model.

**Symptom.** After `--playback-policy public`, `rewind.m3u8`, earlier recordings and clips answered 200 without a token.

**Cause.** The policy existed only on the channel.

**Fix.** Readers compare the [signed periods](../signed-media.md), for live segments, parts, thumbnails, recordings, clips and backups.

**Cost.** Publishing those items needs `open_saved_media`. A live broadcast gets a second recording, and plays without a token after about 12 s. Format 5 stores the first revision of recordings and items.

**Test.** `TestRecordingsOfASignedPeriodStaySigned`, `TestLiveMediaOfASignedPeriodStaysSigned`, `TestBroadcastThatBecomesPublicContinuesInAPublicRecording` and `TestCachedSignedMediaStaysSignedInAPublicChannel`.
