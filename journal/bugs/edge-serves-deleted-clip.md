# The edge served a deleted recording and its clip

**Found by** an independent test against specifications and defaults, by a model.

**Symptom.** They answered 200 for up to 5 minutes, while the origins answered 404.

**Cause.** The check covered only the channel.

**Fix.** For a path under `r~ID/`, the check names the item, and gets no scope unless the viewer may play it. A counter of deletions in the scope would have emptied the live cache at each deletion.

**Cost.** One check per second for each item that is being played.

**Test.** `TestDeletedClipIsRefusedUnderEverySpelling`.
