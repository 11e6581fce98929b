# A ban kept no evidence if its channel was deleted and created again

**Found by** an independent test of the fixes of recordings, by a model.

**Symptom.** A ban, a deletion and a creation of the same name within about a second left no evidence.

**Cause.** The owner learned of the ban from the deleted channel's tombstone, which the creation replaces.

**Fix.** The successor's marks keep the ID of the newest predecessor that was deleted during a ban.

**Cost.** None. The name's list has only the successor's evidence; the predecessor's is read by its ID.

**Test.** `TestBanKeepsEvidenceWhenItsChannelIsDeletedAndRecreated`.
