# The status named no problem while a member had no vote

- **Found by** an independent test of the operator's manual, by a model.
- **Symptom.** A replacement's firewall blocked etcd's peer port. It stayed a learner and failed `/readyz`, but the status had no warning. The next failure stopped the cluster.
- **Cause.** The diagnosis looked at a member's state, and not at its role.
- **Fix.** A learner or lagging member on a live server is a warning while the group has a leader.
- **Test.** `TestDiagnoseNamesEachProblem`.
