# `channel get` blamed a server after a clean end

- **Found by** an independent test of adoption, by a model.
- **Symptom.** After a clean end, a caller with a wrong passphrase changed the reason to "the publisher's server may have failed".
- **Cause.** The refusal overwrote the only record of a disconnect.
- **Fix.** The end of a broadcast also has its own status key.
- **Cost.** One more small write per ended stream, within the same limit on status writes.
- **Tests.** `TestRefusalKeepsTheReasonForTheLastBroadcastsEnd`.
