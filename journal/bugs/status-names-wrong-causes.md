# The status named wrong causes

Found by an independent test of the pages, by a model. The dashboard and the commands now show the same fields.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a server's crash, a channel's reason was an earlier broadcast's "publisher ended the broadcast", undated. | A crashed server records no disconnect, and the last one did not say whose it was. | A disconnect names its broadcast. `end_reason` uses it only for that broadcast, and every disconnect is dated. | `TestCrashLeavesNoEarlierReasonAndMarksLostHistory` |
| After restarts, lost history read "No gap and no interruption". | Only holes between two runs of the source were noticed. | Sequence numbers are compared from 0 to the owner's newest, in every playlist. `unrecorded` lists the holes. | The same, and `TestFindHoles` |
| With two servers dead, the survivor's links were called slow, also by the alert. | A server counts itself as slow while its heartbeats are not committed. | That is reported only with a quorum and a peer that answers. | `TestStatusDoesNotBlameTheSurvivorOfTwoCrashes` |

The servers' start times would not have sufficed for the history: a removed server has none, and in a new cluster every channel would look incomplete.
The cost is that a channel with a broadcast over 15 minutes ago also shows "No record" for it, with both possible causes.
