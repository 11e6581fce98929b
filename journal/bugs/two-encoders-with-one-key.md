# Two encoders with one key stopped the channel

- **Found by** an independent test with OBS, by a model.
- **Symptom.** Two OBS instances replaced each other about every 3 s, and no segment was listed.
- **Cause.** A connection evicted its predecessor on the same server before it had a segment, and OBS reconnects sooner than a segment lasts.
- **Fix.** The second publisher is a standby, and only a committed segment replaces a [session](../publish-sessions.md).
- **Tests.** `TestSecondEncoderWithTheSameKeyIsAStandby`, `TestStandbyContinuesTheChannelWithItsNewestMedia`.
