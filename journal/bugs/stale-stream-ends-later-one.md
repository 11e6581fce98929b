# A resumed server's abandoned stream displaced a later one

**Found by** an independent test of recorded histories, by a model. 0.3.0 has it too.

**Symptom.** A server paused before a stream had a segment. The publisher sent a second stream elsewhere, ended it, and started a third.
The resumed server listed the first stream after the second, and the third was disconnected with 0 of 140 frames. After a pause of 40 s, the second stream was not needed.

**Cause.** The revision in a first segment's key both ordered broadcasts and dated the object. A stream whose object was too old took a new revision
whenever no other broadcast was live, and so became the latest arrival.

**Fix.** Such a segment carries its stream's original revision too (`Source.ArrivalRevision`), by which the owner orders it. It gets 410 after a later broadcast, even an ended one,
and a later stream replaces it. With real processes, the third stream kept all frames in 6 of 6 trials, against 0 of 6.

**Cost.** One more field in a first segment's record, in format version 3. Owners of older releases ignore it.
Of two starts less than 0.7 s apart, the one that counts as earlier is now refused even if the other has already ended.

**Test.** `TestDelayedStreamNeitherFollowsNorReplacesALaterOne`.
