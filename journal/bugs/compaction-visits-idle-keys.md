# With 30,000 read tokens, busy servers listed segments late

**Cause.** Each of etcd's compactions visits every key, and all members ran one every 5 s, at the same time. Garbage collection, the first guess, was the smaller part.

**Fix.** A large database is compacted when it has grown. [The measurements](../pool-usage.md) also show what remains.

**Test.** `TestCompactionFollowsTheGrowthOfALargeDatabase`.
