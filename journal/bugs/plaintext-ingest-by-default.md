# New clusters took stream keys in clear text

- **Showed:** `init` opened RTMP and SRT on all addresses. The manual's HTTPS command verified no server, and failed on FFmpeg 9.
- **Cause:** SRT had no passphrases, and FFmpeg 5 needs options to verify.
- **Fix:** [RTMPS and encrypted SRT](../encrypted-srt.md), with plain ingest only by a flag.
- **Tests:** `TestInitOpensPlaintextIngestOnlyByAFlag`, `TestEncryptedSRTSendsNoSecret`, and `TestSiteLifecycle` for RTMPS through HAProxy.
