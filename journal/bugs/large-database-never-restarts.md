# A cluster with a large database never started again

- **Found by** a measurement with 2.4 million recordings, by a model.
- **Symptom.** After a stop of all three one-core servers, the members restarted each other every 70 s, and the cluster was not ready after 200 s.
- **Cause.** A recovery gives the other members the source's database as a snapshot. A member indexes it for 30 s or more, and answers no Raft message once a change of the members waits behind it. The source lost its quorum, saw no applied index rise, and restarted after 10 s without a leader, which began the recovery again.
- **Also.** etcd repeats a joining member's first proposal without a delay, and refuses it at once during the installation. That loop took 40% of the core.
- **Fix.** The logger delays that loop. A member reports that it is installing a snapshot. Meanwhile nobody restarts for the lack of a leader, and it does not restart for staying behind.
- **Cost.** A member that hangs in an installation is restarted after 30 minutes instead of 10 s.
- **Test.** `TestGroupRestartsAlthoughASnapshotOutlastsTheLeaderlessTimeout`, `TestRefusedFirstProposalIsRepeatedAfterADelay`.
