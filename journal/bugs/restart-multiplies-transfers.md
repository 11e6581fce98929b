# A graceful restart multiplies the survivors' transfers

**How it showed.** At peak counts on servers with little spare CPU time, a restart caused more late listings than a crash.

**Cause.** Workers' hedges were forbidden only while a server was down or slow, and a draining one is neither. The scheduler answered the late transfers with second attempts and shorter slices,
and each cancelled fetch closed its connection.

**Fix.** A queue for the cores, or a drain without headroom, stops all of those. [The runs](../survivor-retries.md) have the other causes.

**Tests.** `TestCPUQueueCountsFromOneSampleForTwoSeconds`, `TestCancelledFetchKeepsItsConnectionUnlessItsInputIsLarge`, `TestOverloadedOwnerListsTheJobsBeyondTheLineAsGapsWhenTheyAreDue` and `benchmarks/survivors/run.sh`.
