# Three regressions of the fixes for small and unwritable disks

**Found by** an independent test of [smaller files](file-size-fills-small-disks.md) and of [the drain's check](unwritable-disk-ignored.md), by a model. No release had them.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Once another file took part of the metadata's reserve, the stores shrank from 320 to 14 MiB, and uploads stopped. | Recycled files were truncated to the smaller size, and the freed bytes only refilled the reserve. | No recycled file shrinks then. A second test found the same for sealed files. | `TestStoreKeepsItsSpaceWhileTheReserveIsInUse`, `TestSealedFileKeepsItsSpaceWhileTheReserveIsInUse` |
| A rollback to 0.3.0 stopped uploads for up to 55 s. | That release counts every file as 64 MiB. | Files have that size until the format version rises. | `TestFilesAreLargeWhileARollbackIsPossible` |
| A repaired disk in an idle cluster made every drain fail. | Only a successful write ends `Failing`. | A drain ignores failures that are over 10 s old. | `TestFailedWritesMakeADiskUnwritableOnlyWhileTheyAreRecent` |

**Cost.** During an upgrade, a small disk has few files, as in 0.3.0. In an idle cluster, a drain is accepted beside a disk that is still broken.
