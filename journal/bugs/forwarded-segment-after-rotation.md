# A forwarded segment was saved after a key rotation

- **Found by** an independent test with network faults, by a model.
- **Symptom.** When a partition healed, 3 to 6 of 16 channels saved a segment over 2 s after a confirmed rotation. Its upload had preceded the rotation. Bans held. 0.3.0 has the bug too.
- **Cause,** from reading the code. Ingest checks the key before it forwards a segment, and the owner checks only the ban. TCP delivers the abandoned call late.
- **Fix.** Each source names its key by 64 bits of the hash. The owner compares that when the call arrives and again when it proposes. It confirms its mirror before a refusal, because a new key must work at once.
- **Tests.** `TestForwardedSegmentIsNotSavedAfterAKeyRotation`, `TestOwnerChecksTheKeyWhenItProposes`.
