# The registry: mirror, barrier and conditional writes

## Problem

Every upload, playlist request and shedding decision needs a channel's settings, so they must come from memory.
But the site creates a channel on one server and the publisher arrives at another a moment later, and a 404 or
401 makes an encoder give up. Stream keys must be unique, concurrent updates must not lose each other, and
30,000 channels must not cost 30,000 etcd transactions.

## Reads

Each server mirrors the registry through a watch, and trusts the mirror only for a success.

The first plan was a linearizable read of the missing key, coalesced per key. It was not built: requests for
distinct wrong names don't coalesce, so it needs a limit, and past the limit a correct new key is refused.

Instead, every write also replaces one key, the head. A miss waits for one shared read of the head, then for the
mirror to reach that revision, and looks again. In `TestMissesShareReads`, 2,000 distinct wrong names cost at most
two reads; a 5 ms spacing caps a server at 200 reads/s. The price: a miss depends on the watch, and gets 503 while
that is stuck. A server that is cut off from etcd also keeps accepting what its mirror accepts.

## Writes

Each server commits its queued writes together, computed from its mirror.

1. **One condition: the head is unchanged** (commit 749cd04). Serializable with no index keys. The head held the
   last 32 commit IDs, so that a transaction that was submitted twice could recognize itself. The guess was that
   servers would win in turns, and that the losers' larger batches would make up for the conflicts. They didn't win
   in turns: in the first run with 12 servers the median request took 8 ms and the slowest 5.8 s.
2. **Pause after each win.** Not built: it slows a client that creates channels one by one, and guarantees nothing.
3. **One condition per key read** (chosen). Uniqueness needs an index key per stream key. A receipt key per server
   replaces the commit history: a duplicate fails on it, and finds its own ID there.

Creating 30,000 channels with 256 concurrent requests spread over all servers. Real server processes and etcd on
one 32 vCPU AMD EPYC VM, shared with other load (load average 65 to 82), so compare only within the table. Three
alternating runs each; every response had its stream key, and the final list had 30,000 channels.

| Servers | Design | Total (s) | p99 (ms) | Slowest (ms) |
| --- | --- | --- | --- | --- |
| 12 | head | 23.3, 17.2, 19.3 | 1,453, 1,057, 1,411 | 2,925, 1,859, 2,087 |
| 12 | per key | 5.6, 6.4, 7.6 | 141, 128, 138 | 291, 239, 220 |
| 3 | head | 5.8, 6.2, 3.7 | 501, 372, 457 | 984, 436, 789 |
| 3 | per key | 7.7, 4.9, 4.0 | 215, 142, 89 | 346, 164, 132 |

A single bulk writer pays for the conditions and the index. With 3 servers and 30,000 channels:

| Design | Update all viewer counts (s) | Restore (s) |
| --- | --- | --- |
| head | 1.7, 1.0, 1.0 | 4.3, 1.7, 1.6 |
| per key | 2.0, 2.2, 1.7 | 3.1, 3.2, 3.2 |

Bulk calls are background work, while a ban must not wait for seconds behind other servers' writes, so the per-key
design stays. `TestSlowServerIsNotStarvedByWritesToOtherChannels` keeps the case. A list page took 33 to 62 ms and
a backup (4.5 MB) 118 to 180 ms, so there is no sorted index.

## Tokens

Seeding the configuration's tokens behind a "seeded" flag would leave no way back in after the last admin token is
lost. Keeping revoked tokens as records does both jobs: a new token in the configuration is added, and a revoked one
returns neither at a restart nor from a backup.
