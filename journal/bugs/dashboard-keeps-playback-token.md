# The dashboard kept a playback token

- **Found by** an independent test of the pages in Chromium, by a model.
- **Symptom.** The Watch link got 403 after its key's revocation, and kept a valid token after signing out.
- **Cause.** One token was cached per panel, and closing the panel only hid the link.
- **Fix.** Each refresh gets a new token. Closing the panel or signing out removes its links.
- **Cost.** One signature in 2 s per open panel of a signed channel.
- **Test.** `test/dashboard/operations.test.js`.
