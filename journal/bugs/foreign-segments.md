# An earlier cluster's segments spread and never expire

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A server without an etcd member joined a new cluster with its old disk. It repaired its old objects onto the others, where they stayed and kept the files of new ones.

**Cause.** An object expires by its revision, and the old cluster's revisions were far above the new one's.

**Fix.** Once a starting server has a quorum, it discards the recovered objects whose revision the cluster has not reached. No commit can list them, because a commit follows its object's revision. The others expire as usual.
A cluster ID on the disk would miss a cluster that was rebuilt under the same ID, and a recovery that dropped commits.

**Cost.** A server that is started in the wrong, younger cluster loses its copies, which its own cluster repairs.

**Test.** `TestObjectsOfAnotherHistoryAreDiscardedAndNotSpread`.
