# The commit log and shard ownership

## Problem

A playlist must never go backward or change, whichever server is asked, while owners crash, pause and wake up.
The store is etcd, which carries about 5,000 puts/s, and the peak needs 3,750 entries/s.

## Decisions

**Propose, commit, apply.** A channel has no speculative state. `playlist.Channel` proposes records against its committed
state, the shard commits them, and only `Apply` makes them visible. The price is one upload per channel per commit
(10 per second), which is 40 times the real rate. The alternative, a second copy of the state that runs ahead of the log,
would have needed a rollback after every fenced commit.

**One transaction per server, not per shard.** Each shard is a nested transaction with its own comparison, so a fenced shard
does not hold up the others. Three servers make 30 Raft entries/s at any load; one transaction per shard would make 640.

**A head key beside the log.** The first sketch compared only the epoch and "position p is absent". Reading it against a
delayed duplicate showed the flaw: once a snapshot has trimmed p, the duplicate succeeds again, and rewrites the floor and the live
index with old values. Comparing the revision of a head key closes that, for one more put per shard and commit.
An unknown outcome is then resolved by sending the same transaction again: if it fails while the epoch is unchanged, only our own
earlier submission can have moved the head.

**Refusals wait for a commit too.** A deposed owner would answer 409 to a correct upload. The refusal rides on an empty fenced transaction.

**Snapshots hold only the window.** Keeping all 2 minutes of retention in the log's state would be about 30 segments per channel instead of 7.
Instead a segment URI carries the whole object reference, so neither reads nor repair need the log.

**No shard clock.** The starting design logged times on a per-shard clock that a successor continues. A successor cannot know how long the
outage was, and "conservative" points in opposite directions for deadlines and for retention. The etcd revision already orders everything, and each server
can bound, from its own heartbeats, when a revision was committed. So no time is stored at all: a deadline after a takeover counts from
the last own request that returned an earlier revision (at most 200 ms early), and an object's age is the revision in its key.
A server that has only just started cannot date older revisions, which is why it waits 8 s before it takes shards from a healthy owner.

**Handover is a takeover.** Fencing makes it safe to claim a shard from a live owner, so draining and rebalancing have no protocol of their own.
The old owner keeps its running jobs, whose results are routed to the new one.

**Reads.** One linearizable read of a single version key confirms all shards of a server for all waiting requests, at most once per 4 ms.

## Tests

`TestFaultAtEveryStep` fails each store call of a run with a takeover in twelve ways, and `TestRandomFaults` mixes partitions, lagging watches, drains, restarts
and elections. Both run in virtual time. Their first run found no protocol fault, but an assertion showed that no run ever reached a snapshot, so the threshold went from 16 KiB to 4 KiB.

## Snapshots in parts

A snapshot was first one value. Review showed that a shard whose state passed the 16 MiB limit of a commit would retry it for ever, and stall every shard of its server.
Skipping such a snapshot would only have let the log grow without bound. Now each batch carries at most 128 channels, and a replay skips a channel's records until its part arrives.
The trigger became a count of batches at the same time, since the size of the last snapshot is no longer in one place.
The log before a snapshot is deleted 7.5 s after its last part; [handover deadlines](handover-deadlines.md) says why.
