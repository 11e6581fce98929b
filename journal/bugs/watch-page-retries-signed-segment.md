# The watch page buffered for 25 s after a channel became public

**Found by** an independent test of the fixes of access control, by a model. Never released.

**Symptom.** A page that was opened just after the change played after 18 s, and after 25 s in low latency.

**Cause.** Its first segment was signed. The page moved on only after a fatal error, and hls.js retries a 403 with growing delays.

**Fix.** A session that gets 403 while it starts or seeks ends at once, and the next begins after that segment. The same pages play after 9 s and 4.5 s.

**Cost.** One request for the playlists per signed segment.

**Test.** The case `becomes-public` of `test/players/controls.test.js`.
