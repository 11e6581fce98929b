# In low latency, the watch page gave no reason for a fallback

- **Found by** an independent test of the pages in Chromium, by a model.
- **Symptom.** It showed "Playing source" alone.
- **Cause.** It read the gap's tag from the fragment that hls.js had loaded by its parts, before the segment had one.
- **Fix.** It reads the latest playlist. An open segment takes its predecessor's reason.
- **Cost.** None.
- **Test.** `low-latency-phone` in `test/players/refusals.test.js`.
