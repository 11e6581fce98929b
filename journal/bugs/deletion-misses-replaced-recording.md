# Deleting a recording that a recovery had replaced hid nothing

**Found by** an independent test of the fixes of recordings and restores, by a model.

**Symptom.** All servers restarted during a recording's first segment. A deletion of the ID that was listed before answered 204, and viewers kept the whole video under another ID.

**Cause.** A recovery gives such a recording a new ID, and marks the former item as deleted. The request looked like a repetition.

**Fix.** The write that marks the former item also names its successor, and a deletion follows that. If the deletion comes first, the successor's recorder deletes its own item.

**Cost.** None.

**Test.** `TestRecoveryAtTheStartOfARecordingLeavesOneItemWithItsClips`. No test forces the deletion between the recorder's read and its write.
