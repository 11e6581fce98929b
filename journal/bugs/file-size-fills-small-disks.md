# Files of 64 MiB fill small disks

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Two rolling restarts stopped uploads for 105 s on disks of 128 MiB that held 1 MB; 0.3.0 has that too.
With 256 MiB and an admitted load of 40%, one server's death delayed uploads by up to 75 s.

**Cause.** Admission counts bytes, but the store allocated and freed 64 MiB at a time. The two open files and the partly expired one could be the whole disk,
and every start left up to two almost empty files for a retention. [An earlier patch](repair-takes-last-file.md) treated one case of this.

**Fix.** Each file has its own size. A new one gets 1/128 to 1/64 of the capacity, at most 64 MiB, and at least what its first object needs.
A sealed file is truncated if more than an eighth is unused, also by Open, which covers crashes and the files of earlier releases.
Repair's reserve is a tenth of the bytes, and the code that shared the last file is deleted.

Appending to the last file after a start was rejected: a torn batch there could become valid beside newer ones, and the granularity would remain.

**Cost.** Below 4 GiB, more files are started, with two more syncs each. The format is unchanged, but earlier releases count every file as 64 MiB.
After a rollback, a server with a small `storage.disk_limit` can therefore refuse writes until its first file expires.

**Tests.** `TestRestartsDoNotFillTheDisk` and `TestSmallDiskSustainsTheAdmittedLoadAfterARepair`; `TestFilesOfDifferentSizesStayWithinTheLimit` guards the accounting.
The earlier patch's two tests keep their disks, objects and assertions, but let the store select the file size, as servers do.
