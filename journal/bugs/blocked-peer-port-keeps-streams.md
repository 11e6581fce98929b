# A server that reached only etcd kept its streams

- **Found by** an independent test of publishers under faults, by a model.
- **Symptom.** A firewall dropped `listen.peer` between one server and the others. It saved nothing, but kept its streams for over 20 s.
- **Cause.** A server that heard no other counted as isolated only without a quorum.
- **Fix.** It also does if the others' heartbeats call it slow.
- **Test.** `TestServerThatReachesOnlyEtcdDisconnectsItsStreams`.
