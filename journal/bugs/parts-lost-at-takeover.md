# A new owner lacked stored parts and keyframes

- **Showed:** gaps after the failure of a low-latency channel's owner, while its streams ran on another server.
- **Cause:** accepted results are not in the log before their part's commit, and a stream that had ended did not repeat them. The log also lacked an open segment's keyframes.
- **Fix:** feeds and results carry the owner's epoch, and a new epoch makes every stream offer its results again. Each part's record has the keyframes.
- **Test:** `TestStreamedPartsAreStoredAndOfferedAgainToANewOwner`, `TestLowLatencyViewersDoNotStallWhenAnyServerFails`.
