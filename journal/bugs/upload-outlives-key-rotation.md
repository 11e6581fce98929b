# Uploads with a rotated key were saved

**Found by** two independent tests, of fault histories and of delivery, each run by a model.

**Symptom.** A numbered upload whose header preceded a key rotation was saved when its body followed 4 to 21 s later, and could start a broadcast.

**Cause.** The key was checked only when the header arrived. A stream had the same gap: its periodic check ignores an unreachable registry, and runs beside the saving, so a resumed server could save first.

**Fix.** Every protocol commits through `appendSource`, which authenticates again after the bytes are stored, and fails with a retryable error if the mirror is not recent.

**Cost.** One lookup in memory for each segment. After an outage of over 2 s, a stream's segment waits for the mirror's next confirmation, as numbered uploads already did.

**Test.** `TestSegmentIsNotSavedAfterItsKeyIsRotated`. `TestSegmentsSurviveAFailoverInOrder` expected segments to be saved during an endless outage of the registry, which is this bug.
Its outage now ends after 2 s, and it also requires that nothing is saved before.
