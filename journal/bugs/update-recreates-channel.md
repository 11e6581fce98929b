# `channel update` could recreate a deleted channel

**Found by** an independent test of the operator's tools, by a model, as a lead from reading the code. A test then confirmed it.

**Symptom.** `channel update`, `enable` or `disable` created a channel anew if it was deleted between the command's read and its write.

**Cause.** Only the client checked that the channel exists, as in [the restore](restore-revives-deletion.md).

**Fix.** The commands pass `must_exist=true`, which the server checks in the write's transaction. It costs nothing.

**Test.** `TestUpdateDoesNotRecreateAChannelThatIsDeletedAfterItsCheck`.
