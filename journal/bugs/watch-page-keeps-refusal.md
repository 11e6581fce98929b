# The watch page kept a refusal until a reload, and a banned picture

- **Found by** an independent test of the pages in Chromium, by a model.
- **Symptom.** It did not follow a lifted ban of a recording, or a channel that became public. During a ban the last frame stayed visible.
- **Cause.** Refusals ended all requests. The poster that bridges two sessions was never removed.
- **Fix.** A refused request is repeated every 5 s, and a refusal removes the poster.
- **Cost.** One small request per refused viewer in 5 s.
- **Test.** `refused-recording`, `low-latency-phone` and `short-ban` in `test/players/refusals.test.js`.
