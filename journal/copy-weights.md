# Weights and copysets for the copies

**Problem.** Every server kept the first copy of what it received, and the second went to the owner or to any server alike. So a small disk filled in plain use,
and each server sent to all others: at 60 servers, nearly every frame had a system call and a wake-up of its own.

**Design.** The rank is: distance from two zones, not suspect, affinity (local, owner, copyset, other), weighted rendezvous hash.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How is free space known? | In the answer to the query that measures the round trip | In the membership record: each change is an event for all servers. |
| When does a server give up its own copy? | Below half of the median free space, in proportion | In proportion to the server's weight. Sending a copy costs more CPU and link than writing it, so that would hurt a weak server. The weight applies to the freely placed copy. |
| Which peers form a copyset? | Five, as evenly spaced windows of the ring of the other zones | The top five by a hash of the pair: the number of senders per server is then binomial. The next five by name: with zones in name order, five servers get a whole zone's copies. |
| Do sources stay in the copyset? | No, they go to the owner | It saves idle connections, which now cost no wake-up, but adds 3 MB per segment for the owner's read. |
| Does repair? | No | All holders must choose the same server. |

**A weight for slow disks gained nothing.** I built one: each response to a put carried the disk queue's wait, and writes avoided a disk whose wait was over 50 ms and four times the median.
`TestDiskWithTooLittleRateDelaysNoWrite` has 3,000 writes on six servers in virtual time; two runs each:

| Share of the needed rate | Hedges without it | With it | p99 of a write without it, ms | With it |
| --- | --- | --- | --- | --- |
| 40% | 79, 72 | 77, 75 | 114, 113 | 117, 113 |
| 60% | 65, 64 | 58, 55 | 113, 117 | 112, 112 |
| 80% | 52, 64 | 43, 44 | 113, 113 | 109, 108 |

A late put already makes its server suspect, also the local one, for a time that doubles. I removed the mechanism before it was committed.

**Result.** In `TestSourcesAreTimelyAfterACrashBesideASmallDisk`, one disk of six with a tenth of the space was full without the weights, and is not with them.
