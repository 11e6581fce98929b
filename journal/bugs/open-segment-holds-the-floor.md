# One slow publisher stopped expiry on every disk

- **Found by** a review of the code, by a model, which confirmed it on real processes.
- **Symptom.** With one part every 8 s and `reconnect_window: 10s`, the stored objects grew linearly to 772 in 205 s, against about 400.
- **Cause.** Each part restarted the reconnect window, and nothing bounded the age of the open segment, which holds its shard's floor. Log files mix shards. A GOP of slow segments did the same, since the window keeps a listed preroll of up to seven.
- **Fix.** The owner seals a segment that has been open for `reconnect_window` ([at least 24 s](sealed-segment-is-repeated.md)) + 4.5 s, and a segment's age counts from its first part. A segment that would extend an outdated GOP gets 412.
- **Cost.** Such a publisher gets 409 or 412. `push` and the servers' own streams then repeat the segment, and `push` also the GOP; a stream skips to its next keyframe. With the defaults, the slowest publisher still holds an object for about 3 minutes.
- **Tests.** `TestSlowPublisherKeepsNoObjectForLong`, `TestSilenceWithinTheReconnectWindowSealsNoSegment`.
