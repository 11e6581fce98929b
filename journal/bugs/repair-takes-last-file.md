# On a small disk, repair takes the last free file

**Found by** an independent test of the fix that gave repaired copies their own files, by a model. No release had it.

**How it showed.** Three servers had `storage.disk_limit: 128MiB`, and one was killed. Both others answered "disk is full", and segments took up to 95 s.

**Cause.** The reserve for new objects was a tenth of the files, rounded down, which is none below 640 MiB. Repair opened the last file, whose unused space new objects could not use.

**Fix.** Repair never gets the last free file for itself. It then appends to the file of the new objects, until a tenth of the disk's bytes is left.
Only reserving a file would have stopped all repair on a disk of two.

**Cost.** The copies in a shared file stay for up to another retention.

**Replaced** by [files that follow the disk's size](file-size-fills-small-disks.md). No file is shared any more.

**Tests.** `TestRepairLeavesTheLastFileOfASmallDiskToNewObjects` and `TestRepairLeavesATenthOfASmallDisk`.
