# SRT callers with tlpktdrop=0 or nakreport=0 were refused without a reason

- **Showed:** the handshake was rejected, and the channel's status said nothing.
- **Cause:** gosrt 0.19 requires both flags, and rejects the caller as a rogue peer before the application sees it. It has no setting for that.
- **Fix:** a log hook sets both flags in the parsed handshake, which it reaches through the log closure's variable, after checking the closure's name. A fork would have to follow upstream, and a UDP relay would add two system calls to every packet.
  A caller that is not in live mode is still refused, and the channel's status says why.
- **Tests:** `TestSRTCallerMayTurnOffOptionalFlags`, `TestSRTCallerWithoutLiveModeGetsAReason`.
