# A valid stream key in another field was refused

- **Showed:** OBS with the key in its server field, a URL with a trailing slash, and SRT's `u=` got "invalid stream key".
- **Cause:** each protocol had its own parser, which read one field.
- **Fix:** `streamid.Parse` lists the words of all fields, and ingest looks up at most six. `FCPublish` and `releaseStream` get their replies too.
- **Tests:** `TestKeyIsTheFirstCandidate`, `TestKeyIsAcceptedInEveryURLForm`, `TestFCPublishAndReleaseStreamAreAnswered`.
