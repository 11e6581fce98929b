# A rollback to 0.2 left the only member without its data

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** Of two servers, the only member was upgraded and rolled back while the cluster had format version 1. Release 0.2 found no readable log.

**Cause.** A member always writes the directory format with checksums, which 0.2 must not run on. In a larger group, a member that is rolled back copies the leader's data; the only member has no leader.

**Fix.** While the format version is 1, the only member copies its log into a directory of that version when it stops. Its next start removes the copy before any commit.
After a crash there is no copy, and 0.2 refuses to start instead of losing commits: start the new release, stop it with SIGTERM, and then roll back.

**Rejected by reasoning.** Keeping the old directory from the upgrade loses every later commit silently. Running on the old format gives up the checksums.

**Cost.** One copy of the database at such a stop.

**Test.** `TestOnlyMemberLeavesALogForARollback`.
