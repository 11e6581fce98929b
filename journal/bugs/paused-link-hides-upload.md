# The checker called a listed result refused

- **Found by** `TestRandomFaults` with TLS: `object_wrong` for four renditions of one segment. The bug was in the load tool, not in the servers.
- **Symptom.** Two workers had a slice each. One got 202, repeated its slice after a partition, and got 410, as a slice of a complete job does. The other's upload had completed the job just as its link was paused, and was missing from the history.
- **Cause.** A worker records an upload when its request returns. A canceled TLS request first writes a closing alert, with a deadline of 5 s. The paused link ignored that deadline, so the request returned after the pause, when the checker had settled the segment.
- **Fix.** A write to a paused link obeys its deadline. The checker is unchanged.
- **Runs.** With 120 channels, pauses and a partition, 2 of 9 runs had the violation before, and 0 of 10 after. The last three were inspected: the unanswered uploads are recorded after 13 s. Paused workers still deliver late: 1,070 refusals in three runs, against 1,015.
- **Test.** `TestCanceledTLSRequestReturnsDuringAPause`.
