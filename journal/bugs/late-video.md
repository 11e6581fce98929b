# Video that started late was refused as audio only

- **Found by** an independent test of ingest, by a model.
- **Symptom.** Video that followed 6 s of audio was refused with "audio only (AAC) is not supported".
- **Cause.** The limit was 5 s, and undocumented.
- **Fix.** It is 40 s, and the message says what was waited for. RTMP metadata or a PMT without video is still refused at once.
- **Cost.** Audio-only RTMP without metadata is refused after 40 s instead of 5.
- **Test.** `TestSparseVideoKeepsItsSound`.
