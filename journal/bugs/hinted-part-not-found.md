# The hinted part got 404 at a reconnect

- **Found by** an independent test of fault histories, by a model.
- **Symptom.** Requests that waited for a rendition's hinted part got 404 when a successor began. The same URL got 200 2 s later.
- **Cause.** `FindPart` moved on to the next segment at the seal, one commit before the playlist's hint did.
- **Fix.** The position that the playlist still hints at is pending too.
- **Cost.** None.
- **Tests.** `TestHintedPartIsPendingThroughAReconnect`.
