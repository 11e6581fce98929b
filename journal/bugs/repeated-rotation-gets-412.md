# A repeated `rotate-key` got 412 despite its request ID

- **Showed:** after a lost response, the same request with the same `Sparecast-Request-Id` got 412, although the manual promises success. The new key was lost. Never released.
- **Cause:** each attempt drew a new random key, so the retry differed from the stored write.
- **Fix:** with a request ID, the key is an HMAC, under the cluster secret, of the channel's ID, the write's version and that request ID. Any server can return it again, and the store still holds only its hash.
- **Test:** `TestRetryOfARotationReturnsTheSameKey`.
