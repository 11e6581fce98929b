# Refused uploads filled the last writable disk, and counted as no load

**Found by** independent tests of full disks, by a model, as observations. The tests below reproduced both.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| With two of three disks full, every refused retry left a copy on the third. | A write sends both copies at once, and each retry is a new object. | A server remembers which disks refused its latest write as full. If one remains, it gets its copy only after another has confirmed one. | `TestRefusedWritesDoNotFillTheOnlyWritableDisk` |
| Meanwhile the usage of `disk_space` read 0, so admission refused nothing. | It is computed from the rate of successful writes. | It is at least 1 for 4 s after a write has failed for lack of space. | `TestDisksThatRefuseSegmentsCountAsUsed` |

One full disk beside two writable ones refuses no broadcast. Silent publishers still delay expiry, for which [admission leaves room](reconnect-window-fills-disks.md).
Only full disks are remembered: sequential copies would also slow the writes after timeouts and full queues.

**Cost.** A server's first write after such an outage takes two syncs in sequence.
