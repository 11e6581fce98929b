# Two frames in one RTMP message became one

- **Found by** the project's own tests, written by a model.
- **Symptom.** A publisher that joins frames produced segments with fewer timestamps than pictures.
- **Cause.** Each message was taken for one access unit.
- **Fix.** A message is divided where a slice starts a picture.
- **Cost.** None.
- **Test.** `TestFramesThatShareAnRTMPMessageAreSeparated`.
