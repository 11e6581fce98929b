# A test could not open the log that it had just written

- **Showed:** `TestFailureWhileApplyingDoesNotEndTheProcess` failed in 1 of 8 runs of its package, with "file already locked".
- **Cause,** inferred from the code: a recovery creates the log, closes it, and lets etcd open it. Parallel tests start child processes, and a child shares the lock of an open file until its exec.
  The supervisor tries again after a failed start, but this test calls the recovery directly.
- **Fix:** the test runs alone. Its steps and assertions are the same.
