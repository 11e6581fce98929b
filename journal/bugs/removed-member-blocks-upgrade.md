# A removed member kept the format version from rising

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** One of five members died, the others were upgraded, and `server remove` had no effect on the version.
- **Cause.** The check asked every configured member. Skipping the member would not do: a paused one could return with its identity, and serve its own calls without the fence.
- **Fix.** A member that is unreachable, has no vote, and has neither a registration nor a committed address is evicted: the leader replaces its identity. The first of the rise's two steps now writes `min-format-version`, and the eviction precedes the second, so an older release cannot get another identity.
- **Cost.** A witness of release 0.3.1 commits no address, so one that is down counts as removed, and must be upgraded before it returns.
- **Test.** `TestRemovedMemberDoesNotBlockTheUpgrade` in `make test-upgrade`, and `TestEvictionReplacesOnlyAnAbsentMember`. The finder's script was run with the expected version changed from 4 to 5.
