# SRT callers with tlpktdrop=0 or nakreport=0 were refused without a reason

- **Showed:** the handshake was rejected, and the channel's status said nothing.
- **Cause:** gosrt 0.19 requires both flags, and rejects the caller as a rogue peer before the application sees it. It has no setting or hook that can change a handshake, so accepting them needs a fork.
- **Fix:** they are still refused. A log hook takes the stream ID, and the channel's status names the options to remove.
- **Tests:** `TestSRTCallerWithoutLiveModeGetsAReason`.
