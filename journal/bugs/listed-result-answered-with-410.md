# A listed result was answered with 410

- **Found by** a run at ten times the peak, and reproduced by an independent test of histories, by a model.
- **Symptom.** 16 results in 2 of 2 runs with partitions and pauses got 410, although their bytes were listed. No viewer was affected.
- **Cause.** The answer to the commit was lost, and the worker's retry found the job decided. The owner did not say by whose result. An overloaded server did not even ask.
- **Fix.** The owner's refusal names the deciding result (`job.DecidedError`, an optional field between servers). If worker and checksum are the upload's, its outcome is 201 with `repeat`, after waiting for the commit if necessary. The load tool records that as 200. The checker accepts it late if the same bytes were sent in time, and still compares its hash. A repeated slice of a complete job still gets 410: the job is closed, and no entry records which slices it consists of.
- **Cost.** An overloaded server asks the owner about each higher rendition before it refuses it. An owner of release 0.3.0 still causes 410.
- **Tried.** Recognizing a slice by its worker alone confirmed a zombie's slice, which an existing test caught. A plain 201 would look like the acceptance of a late result, and a new status would surprise clients of release 0.3.0.
- **Test.** `TestRepeatedUploadOfACommittedResultIsConfirmed` and the others in its file, `TestSuccessorNamesTheResultThatClosedAJob`, `TestRefusalKeepsTheResultThatDecidedItsJob`.
