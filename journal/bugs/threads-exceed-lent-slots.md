# A worker could encode on more cores than it lends

- **Found by** reading the worker, by a model.
- **Symptom.** A bundle with several threads started as soon as one slot was free, so after a wrong prediction a worker briefly used up to three cores beyond `--slots`.
- **Cause.** `Worker.startEncodes` preferred that to an idle slot.
- **Fix.** The bundle waits for all of its slots, and the scheduler plans with that wait.
- **Cost.** A worker of release 0.4.0 does not wait, and exceeds its slots more often beside newer servers, until it is upgraded.
- **Test.** `TestThreadedAttemptWaitsForAllOfItsSlots`.
