# The watch page's controls failed on phones and at volume 0, and a redirect lost the recording

- **Found by** an independent test of the pages in Chromium, by a model.
- **Symptom.** Unmuting at volume 0 stayed silent. At 844x390 the controls were half below the edge. In fullscreen, the tap that showed them also paused. `/watch/CHANNEL/?recording=ID` played the live channel.
- **Cause.** Only `muted` was considered; the picture's height left no room; every click counted; the redirect omitted the query.
- **Fix.** Volume 0 counts as muted, and unmuting raises it. The picture leaves room for the controls. A touch that begins on invisible controls only shows them. The redirect keeps the query.
- **Cost.** None.
- **Test.** `low-latency-phone` and `refused-recording` in `test/players/refusals.test.js`, and `TestWrongAddressesGetAPage`.
