# SRT callers with tlpktdrop=0 or nakreport=0 were refused without a reason

- **Showed:** the handshake was rejected, and the channel's status said nothing.
- **Cause:** gosrt 0.19 requires both flags, and rejects the caller as a rogue peer before the application sees it. It has no setting or hook that can change a handshake, so accepting them needs a fork.
- **Fix:** they are still refused. A log hook takes the stream ID, and the channel's status names the options to remove.
- **Tests:** `TestSRTCallerWithoutLiveModeGetsAReason`.
- **Tried:** commit 4d48c03 accepted them by setting the flags through a variable of gosrt's log closure, with `unsafe`. It worked, and was reverted: it depends on the compiler's layout of a closure, in code that any caller reaches.
- **Also examined:** 0.19.0 is the newest release. It opens its own socket, and its `Inspector` only records datagrams. A relay that sets the flags would forward every packet of every caller a second time. The fix belongs in gosrt's `newConnRequest`, whose answer sets both flags anyway.
