# A reused name hid its former channel's evidence

**Found by** independent tests of the fixes of recordings, by models.

**Symptom.** A banned channel was deleted, and its name created again. The evidence was in no list, so only an admin who already had its ID could export it before the purge.

**Cause.** The list took the channel's ID from the registry, where the new channel had replaced the tombstone.

**Fix.** The catalog lists evidence by the channel's name. That of a deleted channel has `channel_deleted`, so that nobody takes it for the new owner's.

**Cost.** For a day, a channel's list can have evidence of an earlier channel.

**Test.** `TestBanKeepsEvidenceWhenItsChannelIsDeletedAndRecreated`.
