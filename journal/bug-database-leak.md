# A disk failure leaked a copy of the database

**Found by** the developers, by reasoning; the manual listed it as a limit. The test below reproduced it.

**Symptom.** After each failed write of etcd's log, the process kept that instance's database in memory until it exited.

**Cause.** The guard ended the goroutine that writes the log. etcd's apply loop waits for that goroutine without a way out, so its shutdown never reached the database.

**Fix.** That goroutine now waits until the member is isolated, and then continues, so etcd stops as usual. It would acknowledge the entries that it failed to store, so isolated means: etcd takes no
further entries, has applied those that it has, and its transport is paused for every member that has sent it a request. Otherwise the goroutine ends as before.
That leaves the leak for a failure while the member is still copying the database, and for etcd's other fatal errors.

**What failed.** The first version relied on `PauseSending` alone. Reading etcd's transport showed that it does not pause the answers to a sender that is not yet in the configuration.
Calling `Cleanup` from outside was rejected: a second call by etcd itself would end the process.

**Still open.** A joining member answers the leader through a channel that etcd cannot pause: `CutPeer` closes it, and etcd's shutdown would panic on closing it again.
Freeing the file's pages from outside would crash the goroutines that still read it. Marking the leader as removed would silence the member, but writes to a database whose locks may be lost. These were rejected by reading, not tried.

**Cost.** None measured.

**Tests.** `TestFailedInstanceReleasesItsDatabase`, and `TestFailedJoinReleasesItsDatabase`, an expected failure.
