# A fast rolling restart fills small disks (a limit)

**Found by** an independent test of storage, by a model. It remains from [the missing expiry](bug-no-expiry-after-restart.md).

**How it shows.** Five disks of 640 MiB are 60 to 70% full, and each server is drained and restarted as soon as the previous one is ready. In a repeat, every server logged a full disk,
and the fourth drain took 109 s instead of 4. No upload failed, and the slowest took 1.2 s.

**Cause**, from the code. Each drain gives the server's objects a third copy, and nothing removes it when the server returns. Repair stops at nine of ten files, and the drain then waits for objects to expire.

**Options**, neither built.

- A larger reserve for new objects. After a real failure of one of three servers, repair needs 80% of the other disks, so it would leave objects with one copy.
- Deleting surplus copies. Only expiry deletes today, and a file is freed only with its last object. Holders would have to agree on which copy goes.

**Workaround.** Wait for `retention` between servers.

**Test.** None, because no promise was seen to break. In virtual time, where a run takes a minute, the fifth drain took 78 s, the slowest source 2.3 s, and no job missed its deadline.
