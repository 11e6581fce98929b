# Repair fills the surviving disks

**Found by** an independent test of storage, by a model.

**How it showed.** Three servers used half of their disks, and one was killed. After 84 s both others were full, and uploads took up to 40 s. A second run, with 86 instead of 93 channels, also reached 100%.

**Cause.** Repaired copies went into the same files as new objects, and a file is freed only with its last object. So they stayed for a whole new retention, and the peak was twice the usual use. Admission reserves 1.5 times.

**Fix.** The writer keeps a second open file for repairs. Repair goes from new to old, so each such file expires about when its originals do. It is sealed once its objects have expired.
Repair also leaves the last tenth of a disk's files to new segments, since the third copies of a fast rolling restart can exceed any reserve.

Recovery prefers the copy in the file with the higher sequence number, which two open files could reverse. The repair file is therefore sealed before it would replace a copy in a later file.

**Cost.** One more open file of 64 MiB after a repair, and a second sync per batch during one. On a disk that is 90% full, old objects stay `under_replicated` until they expire or another server takes them. The format is unchanged.

**Tests.** `TestRepairedCopiesFreeTheirSpaceWhenTheyExpire` and `TestRepairLeavesRoomForNewObjects`. `TestRepairedCopyReplacesACorruptOneOfALaterFileAfterARestart` guards the order.
