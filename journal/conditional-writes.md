# Conditional admin writes

## Problem

An abandoned admin write could undo a later one. Release 0.3.1 dated each request from pauses, outages and its connection's past, and kept fences for writes that changed nothing.
Four rounds of independent tests each found another delay that it missed. Behind a paused HAProxy, [30 of 48 bans were undone](bugs/write-delayed-by-proxy.md), and there the late request has the bytes and timing of a valid one.

## Decision

The client states the order. Channels, pools and drains have a version, and a write with `If-Match` commits only on that version. The writes that do harm late need a precondition.
Whether a write lifts a ban or changes a key is decided on the state that it would replace, so a repeated creation with its own key still needs none.

## The version

Servers of 0.3.1 rewrite the same records during an upgrade, and drop unknown fields.

| Option | Why not |
| --- | --- |
| A counter in the record | An old server resets it, so an old `ETag` matches again. It also restarts when a tombstone expires. |
| The key's etcd revision | Viewer counts would raise it, every few seconds. Two writes in one batched commit would share it. |
| A separate key for the version | An old server's ban would not raise it. |
| Counters only from format version 4 | No `ETag` during the upgrade, and a migration of every record |
| **A counter that starts from 1,000 times the head's revision; a record without one has 1,000 times its own revision** | Chosen. Every writer of either release raises it, and nothing is migrated. |

An old server's update of viewers also raises the version, which costs at most a 412. The mark of a recreated channel and the end of its last ban have [their own key](bugs/old-server-drops-channel-marks.md), which that server leaves alone. It sets neither.

## Retries

After a lost response, a 412 is ambiguous: the first attempt may have applied.

| Option | Why not |
| --- | --- |
| Read again and repeat | A lift that had applied would apply twice, and undo a ban in between. |
| Read again and compare | The stream key cannot be read, and a lift followed by a ban looks like no change. |
| **A request ID in the record** | Chosen. The retry of the latest write succeeds and writes nothing. After a later write, the command says that it does not know. |

The header is not `Idempotency-Key`, because Go's transport repeats such a request by itself, and the client must know whether it has retried. The commands choose new stream keys themselves, so a lost response loses none.
If a first attempt gets 412, they read again and repeat only a write that needs no precondition.

`If-None-Match: *` also matches a tombstone, as HTTP defines, so such a creation can apply after a deletion. A channel's 404 therefore has an `ETag`, which the commands use.

## Drains

All drains are one registry record, so an approval is conditional on every other drain. That replaces a lock held in memory across servers. An entry names the target's process, so a restart still ends a drain.
The target watches the record. A target of 0.3.1 also gets its old peer call. Until the format version is 4, a drain that an old server approves at the same instant is not serialized with the record.

## Cost

A command makes one more read. A restore writes its unchanged entries too, to raise their versions. An unconditional write may apply late, which the dating often prevented.
