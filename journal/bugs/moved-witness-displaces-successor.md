# A moved witness and its former machine displaced each other for ever

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A witness was paused, moved to a new address, and resumed. The two members replaced each other twice a second, and the loss of one site then stopped the cluster.
- **Cause.** The committed address was compared only at a start. Other servers also exit when a newer process has their heartbeat, but a witness has none.
- **Fix.** Every request to join the group first reads the committed address, and a server that has moved exits. The request names the identity that the leader had before that read, so it cannot remove a successor that joins in between.
- **Cost.** One read per rejoin.
- **Test.** `TestPausedWitnessExitsAfterItsMove`.
