# A ban was not the reason for the end of numbered segments

- **Found by** an independent test of the pages in Chromium, by a model.
- **Symptom.** The channel said that its publisher had ended the broadcast.
- **Cause.** Only a connection's end stored a reason, and these publishers have none.
- **Fix.** The server that commits a ban stores it as the reason, if the broadcast was live. A stream's own reason still has precedence.
- **Cost.** A ban's response waits for one call to the channel's owner, after the commit. If that fails, the general reason remains.
- **Test.** `TestBanIsTheReasonForTheEndOfNumberedSegments`.
