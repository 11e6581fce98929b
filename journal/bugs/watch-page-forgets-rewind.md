# The watch page lost a rewound position

- **Found by** an independent test of the pages in Chromium, by a model.
- **Symptom.** Once the broadcast had ended, the timeline was disabled. After a token's expiry, a new token jumped to live.
- **Cause.** The position was relative to the live timeline, which both events discard, and `rewind.m3u8` exists only while the broadcast is live.
- **Fix.** The page plays the recording's own URL, and after the end takes the range from it. An interrupted position is kept as a date.
- **Cost.** None.
- **Test.** `rewind-after-end` and `rewind-with-new-token` in `test/players/refusals.test.js`.
