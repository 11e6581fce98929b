# A new owner answered differently from its predecessor

- **Found by** an independent test of fault histories, by a model, and the last row by the new property test.
- **Symptom.** After a takeover:

  | Wrong answer | What was not stored |
  | --- | --- |
  | A low-latency broadcast ended up to 3.5 s early, and an index 0 replaced it after 2.8 s of silence instead of 6 s. | The revision of the last part |
  | The index after a 412 got 409. | The refused index |
  | An ended playlist vanished after 12.4 s instead of 15 s. | The revision of that window's end |
  | Players were released early after a long reconnect. | That a segment was sealed, and the revision of its last part |

- **Cause.** These answers depended on fields that only the owner's memory had.
- **Fix.** All four follow from the log, and format version 5 has them in snapshots. A refusal has its own record, `KindRefuse`.
  The test runs each random history twice, once with reloads. Its `grantTakeoverGrace` lists what a takeover may change: it gives clients more time, and forgets a channel's lead over real time.
- **Cost.** A few bytes per segment in a snapshot, and one record per refused index. Until the cluster has version 5, a refused index is still forgotten.
- **Tests.** `TestSuccessorAnswersAsItsPredecessorWould`.
