# A server's restart ended its quarantines

- **Found by** an independent test of workers, by a model.
- **Symptom.** A worker with black pictures joined again within 3 s of the restart of the server that had quarantined it, and published more black segments.
- **Cause.** Only that server knew the end time. The others replaced their copies with each list from the controller.
- **Fix.** Every server keeps each quarantine with its end time, and reports the remaining time. It adopts a reported one only if that ends over 10 s later than its own, so copies cannot prolong each other. A server that has just started admits workers only after its first cluster status, or after 10 s.
- **Cost.** A start admits workers up to 250 ms later. The status between servers has a new optional field; quarantines of a server of release 0.3.0 still end with it. `sparecast_workers_quarantined` now counts on every server.
- **Later.** The copies did not outlast [a stop of all servers](stop-of-all-servers-ends-quarantine.md).
- **Test.** `TestQuarantineOutlastsTheRestartOfEachServer`, `TestAdoptedQuarantineIsNotProlongedByItsEchoes`, `TestServerAdmitsNoWorkerBeforeItKnowsTheQuarantines`.
