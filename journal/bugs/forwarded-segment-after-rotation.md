# A forwarded segment is saved after a key rotation (open)

- **Found by** an independent test with network faults, by a model.
- **Symptom.** When a partition healed, 3 to 6 of 16 channels saved a segment over 2 s after a confirmed rotation. Its upload had preceded the rotation. Bans held. 0.3.0 has the bug too.
- **Cause,** from reading the code. Ingest checks the key before it forwards a segment, and the owner checks only the ban. TCP delivers the abandoned call late.
- **Not attempted,** for lack of time to test it. The call would have to identify the key, and the owner would have to confirm its mirror before a refusal, because a new key must work at once.
- **Test.** `TestForwardedSegmentIsNotSavedAfterAKeyRotation`, expected to fail.
