# The watch page misses a short ban, a refused recording and a recording's end

- **Found by** an independent test of the pages in Chromium, by a model.
- **Symptom.** After a ban of 4 s it froze for 25 s. A recording that was deleted, banned or expired during playback showed "Buffering" without end. A viewer who had rewound could not seek back once the broadcast ended.
- **Cause.** A session ignores 404 and 410, and retries without a limit, so no error becomes fatal. `followRecording` forgets the recording's date at the end.
- **Open.** No fix has been built.
- **Expected failure.** `test/players/knownbugs.test.js`.
