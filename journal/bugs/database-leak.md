# A disk failure leaked a copy of the database

**Found by** the developers, by reasoning; the manual listed it as a limit. The tests below reproduced it.

**Symptom.** After each failed write of etcd's log, the process kept that instance's database in memory until it exited.

**Cause.** The guard ended the goroutine that writes the log. etcd's apply loop waits for that goroutine without a way out, so its shutdown never reached the database.

**Fix.** That goroutine now isolates the member and continues, so etcd stops as usual. It would acknowledge the entries or the snapshot that it failed to store,
so isolated means: etcd takes no further entries, and a wrapper around its transport drops every message.

**What failed.** The first version relied on `PauseSending`, which does not pause the answers to a sender that is not yet in the configuration. That left the leak for a joining member.
`CutPeer` closes a channel that etcd's shutdown closes again. Calling `Cleanup` from outside was rejected: a second call by etcd itself would end the process.
Stopping the transport early fixed the join, but cannot precede a snapshot, whose new peers would panic.

**Cost.** The wrapper is installed in an unexported field of etcd, by reflection. An etcd that renames the field fails every test that starts a member.

**Tests.** `TestFailedInstanceReleasesItsDatabase`, `TestFailedJoinReleasesItsDatabase` and `TestFailedSnapshotReleasesItsDatabase`.
