# The oldest release that a server runs beside

**Problem.** Servers could write format versions 1 and 2, so that any release upgraded one server at a time. That [broke the append interval](bugs/append-interval-in-old-upgrade.md), which version 1 cannot keep.
It also needed a second frame format for objects, an export of etcd's log, large files for a rollback, and version conditions in seven packages.

| Option | Result |
| --- | --- |
| Keep writing every version | The bug stays, and each new format adds to the combinations that tests must run. |
| Refuse data below version 3 | Simplest, but data of every release must open. |
| Raise the version only once every registered server answers, as for version 4 | Safe beside a paused old server. But one dead server would keep the cluster from starting, and `server remove` needs a running cluster. |
| **Raise it to 3 at the start, unless an older server answers** | Chosen. |

**How.** Before its etcd member starts, a server asks the members for their latest version, and exits if one is too old. The member's start would convert a directory of 0.2, which that release cannot open again.
Only the metadata names the other servers, so those are asked once it is readable. The server then waits instead of exiting, because the other new servers need its member.
The version rises in the usual two steps, of which the first keeps old releases from starting.

Release 0.2 has no route for its version. A 404 counts only if a route that every release has answers, so another program at a member's address stops nobody.

**Limits.** An old server that is paused or unreachable counts as stopped; what it does on its return was not tested. A refused server has opened its object store, which releases preallocated space and keeps the format.

**Tests.** `make test-upgrade` runs the real releases. `make test` has their archived data (`TestDataOfEarlierReleasesOpens`), shard logs of versions 1 and 3, and mocks of old servers.
