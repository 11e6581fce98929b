# Publish sessions

## Problem

Release 0.3.1 ordered broadcasts by when their first request arrived, and the latest one won. It needed a pause detector, a refusal for 2 s after each pause, announcements, a probe of SRT's buffer and a queue per server to guess that order.
Independent tests, by models, still showed [delayed requests that evict](bugs/delayed-first-segment.md), [lost ends](bugs/next-stream-discards-clean-end.md), and [two encoders that stop a channel](bugs/two-encoders-with-one-key.md).

## Decision

A stream's session is committed before its acceptance, and that revision is its epoch. The owner's state machine (`timeline/session.go`, `arbitration.go`) gives the turn, and only a committed first segment replaces a session.
Timeouts remain only to decide that a publisher has failed. `timeline/testdata/sessions.txt` has the rules as scenarios.

## Options

Only the chosen ones were built; the others were rejected by reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does the owner know that a stream is live, when segments are 4 s apart? | Each server reports all its streams in one call per owner every 250 ms, about 50 bytes each, without a commit. | A call per stream is 16 calls per segment. Asking the incumbent's server on demand costs nothing without a challenger, but puts the decision on two servers. |
| When does a silent stream yield? | When a challenger has a whole segment. | At its first frame, as in 0.3.1: that needed the SRT probe, and evicted for streams that were then refused. The choice costs a reconnect about 0.5 s while the old connection saves its end. |
| What does a standby do with its media? | It keeps everything while the incumbent may be ending, and only its newest GOP once that has proven live. It discards no faster than real time. | Keeping everything starts a backup minutes late. Discarding at once loses files that are sent in succession. |
| May an earlier session follow a later one? | Only if it has delivered without interruption. | Never: a takeover would disconnect the backup. Always: a paused server lists a stream that its publisher had abandoned. |
| When does a numbered broadcast get its session? | In the commit of index 0. | A commit before it adds a round to every start, and 0.3.1's publishers have no step for it. |
| What confirms an HTTP stream, whose client sends without waiting? | A takeover counts if the kernel received data within 2 s before the commit, or the connection is still open 300 ms after the first segment. | An interim response: FFmpeg does not read it, and closing a socket with unread data resets the connection, which loses the end. |
| Can the names of closed broadcasts go? | No. A numbered segment carries no epoch, so a replaced publisher would get 409 instead of 410, and a hedged index 0 could start an ended broadcast again. | |

## What failed

The first version gave every incumbent a new timeout after a failover. A numbered publisher that had been absent for 22 s then kept its own reconnect out for 2 s, which `TestSourceAfterALongAbsenceIsServedWithin8SecondsOfItsUpload` showed.

An independent test, by a model, then found four more faults:

| Fault | Fix |
| --- | --- |
| A numbered takeover claimed before its body was read, so one that got 400 still made the live stream yield. | It only asks before, and claims after it is stored. |
| An RTMP takeover evicted 12 s after its publisher was killed, because its server was paused after the acceptance. | A session that goes unreported for 2 s loses its right to take over, and is disconnected. |
| A short file that FFmpeg posted with `takeover=true` was discarded, because only an open connection confirmed it. | The kernel's time of the last data confirms it too. |
| Files that FFmpeg posts during an owner's failover are saved in any order, as in 0.3.1. | None. FFmpeg does not wait for the acceptance, so the requests overlap, and nothing but clocks orders them across servers. The manual says so. |

## Cost

A stream's start takes one more commit; 3,000 at once share at most two per server (`TestSimultaneousSessionsShareTheirCommits`). A segment's stored record is unchanged, and its call gains the epoch and 16 characters for the key.

Until the cluster's format version is 4, no session is stored, and the latest broadcast wins as in 0.3.1, without its refusal after a pause or its wait for a predecessor's end.

## What stays undecidable

| Case | The valid input with the same bytes | Contract |
| --- | --- | --- |
| A complete HTTP request that its client abandoned at a paused server | FFmpeg posts a short file and closes without reading the answer. Release 0.3.1 refused both, by detecting the pause. | It starts a broadcast on an idle channel, and evicts nobody. |
| Short files that FFmpeg posts to different servers during an owner's failover | Two publishers that start together | They follow in the order of acceptance. [On one server](bugs/files-reordered-in-a-failover.md) they keep their order. |
| The unsaved end of a stream whose server is [cut off from etcd too](bugs/unreachable-stream-loses-its-turn.md), for over 2 s | That server's crash, after which the successor must not wait | The end is lost, and the stream gets 410. |

The audit tests that the first evicts nobody. All three, and the takeover below, have expected failures in `test/virtual/turn_test.go`.

Either answer to the first is wrong for one of the two clients. Refusing loses a file whose sender has exited with 0. Accepting lists media that its client did send, in a request whose outcome it knows to be open.
The time of the client's FIN would tell them apart on a direct connection, but Linux reports only the last ACK, which a keepalive also sets, and a proxy replaces both. That was not built.

The header `Sparecast-Start-Revision` does not decide it either: any publisher may copy it, also one that closes without reading the answer, and a refused index 0 fails that whole broadcast.

For the second, take a file `a` that reaches server 1, and a file `b` that reaches server 2 while no owner answers. In one history `a` was sent first and delayed by its network or a pause of server 1; in the other `b` was sent first.
Every server receives the same bytes at the same instants in both. FFmpeg's exit, which orders the files, is a message to no server. The arrival times would give the right order without such a delay, but only if the new owner held every start until all servers had answered, including failed ones.

For the third, the two histories are the same for the others until the link returns. By then the successor is listed, and playlists are append-only, so the older frames can be neither inserted nor appended.

## A takeover that gets 412

A numbered takeover with `must_continue` disconnects a live stream, and then gets 412, because that stream's last frames have moved `end_ticks`. Its retry succeeds. No other order keeps the promises; these were rejected by reasoning:

| Order | Why not |
| --- | --- |
| Compare the timestamps before the claim too | The last frames still move the end, so the 412 stays. A low-latency incumbent also moves it every 0.5 s, so a takeover with a slower upload would never pass. |
| Commit first, and disconnect then | The incumbent's unsaved frames, up to a segment, are lost. |
| Accept the segment after those frames | Timestamps go back, which is what `must_continue` excludes. |
| Shift it on the server | The publisher's later segments are stored unchanged, so the next one goes back. |
| Cut the incumbent's segment, and hold its saves instead of disconnecting it | The incumbent goes on sending during the hold. If the retry comes, those frames are discarded although they were received, or they move the end again. It also needs a new verdict, and a cut inside a GOP. Not built. |

So no server can do all three: save what the incumbent has delivered, continue its timestamps, and leave it connected at the 412. The end is final only once the incumbent is disconnected, and the publisher needs that end before it writes its segment.
A publisher that will retry and one that will give up have sent the same request.

## How soon a standby takes over

The target was 2.5 s from the failure to the listing of the standby's first segment. The times are virtual, polled every 0.1 s, with the failing server as owner, as etcd's leader or as neither.

| Failure | Change | Before | After, 120 runs each |
| --- | --- | --- | --- |
| The incumbent's server crashes or pauses | The session names its server. If that was the failed owner, the successor waits 1 s for a report instead of a new 2 s. | Not measured; by the timeouts, the takeover and 2 s | 1.2 to 2.24 s |
| The publisher's path is cut | The eighth idle report counts even if it arrives early. Jitter had decided between it and the ninth. | 2.17 to 2.51 s in 24 runs | 2.15 to 2.34 s |
| The incumbent's server is drained | Reports say so, and the incumbent yields to a standby that delivers through another server. | `drain_timeout`, 5 minutes | Under 2.5 s in 40 runs |

A shorter timeout for every incumbent after a takeover was not tried: one on a healthy server would lose its unsaved end for another server's failure.
The first version of the drain's rule trusted the standby's own report. A new owner heard the incumbent first, and made it yield to a standby on the same drained server; the sessions' servers are now compared.
