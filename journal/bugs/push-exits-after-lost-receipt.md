# `push` exited after an outage that began before a receipt

- **Found by** an independent test of publishers under faults, by a model.
- **Symptom.** Its link failed for 55 s between an upload and the response. The retry got 410, and the broadcast ended.
- **Cause.** The segment had left the playlists, so the server could not compare the retry with it. `push` took every 410 as final, although this one says that the index was saved.
- **Fix.** `push` continues with the next index.
- **Test.** `TestPushContinuesAfterItsUnconfirmedSegmentHasExpired`.
