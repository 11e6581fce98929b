# A clip that was cut just after the end outlived the deletion of its recording

**Found by** an independent test of recordings, by a model, and an independent review of the code, by a model.

**Symptom.** A live clip from the 15 s in which an ended broadcast is still listed stayed public.

**Cause.** Only an open recording could be its parent.

**Fix.** The recording that ends with the newest segment is one too.

**Cost.** None.

**Test.** `TestSegmentAfterADeletionStartsAnotherRecording`.
