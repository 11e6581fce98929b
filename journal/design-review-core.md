# Design review of the core packages

A reader who wrote none of the code read every non-test file of the packages that hold the promises (playlist,
shard, routing, peer, origin, server, store, replica, metadata, membership, dispatch, worker, scheduler, shedding,
sim and those beneath them). The tools were a duplicate finder, `deadcode`, and a count of the uses of each exported
name. The duplicate finder's 60 longest pairs had only import blocks and constant lists in these packages; the real
duplication was in fragments shorter than its six lines.

## Bugs

Each has a test that failed before its fix.

- **A worker could crash its server.** The jobs in a worker's first heartbeat entered the scheduler unchecked. With a
  rendition outside 0 to 7 and a preemption notice, `predictAcceptance` indexed an array with that value, on a goroutine
  without `recover`. The scheduler now ignores such a job. The property test missed it because it drew only valid IDs.
- **Viewers got an empty playlist at the start of every broadcast but a channel's first.** The origin waits for a
  rendition's first entry by asking for sequence 0 or later. The owner compared that only with the playlist's end, and
  sequence numbers continue across broadcasts, so it answered at once. It now waits until an entry is listed, which is
  also what HLS requires of `_HLS_msn`.

## Safety arguments that were checked by reading

No defect was found in these.

| Change | Why it is safe |
| --- | --- |
| A commit confirms a blocking reload | It counts only if it was sent after the request arrived, and it compares the epoch. A duplicate that fails on the head still returns the current owner key. |
| Reads share a batch | `batch.Group` admits a request only to an operation that has not begun. |
| A claim that is reported as failed is loaded | Only if the value names this process, and each epoch once, so a commit in flight is never mistaken for a later one. |
| Calls share a stream | A failed stream reports an unknown outcome, and every routed request is idempotent. Decoded frames do not alias the receive buffer. |
| Off-heap buffers | The disk queue and the send queues hold their own references. Socket writes end before the handler releases. A count rises from 0 only under the pool's mutex. |
| Acknowledgement | It follows `fdatasync` on two distinct servers, and then the fenced commit. |
| `SO_RCVLOWAT` | It stays below the bytes that the peer has yet to send, less what the layers above can buffer. |
| `http1` | It takes only complete requests without a body; anything ambiguous goes to net/http. |

## The race detector crashed in the shard tests

2 of 5 runs with `-race` died inside ThreadSanitizer (one fault in its stack depot, one failed `CHECK`), with no race
reported. In Go 1.26.8, `runtime/time.go` runs every timer of a synctest bubble under the bubble's one race context, and
`maybeRunChan` does so on whichever thread selects on an expired ticker. That is the likely cause; golang/go#78156 is a
similar report. With one processor 6 of 6 runs passed, in about 60 s instead of 40, so race builds of that package use one.

## Structure

- Eleven copies of a non-blocking send became `notify.Send`; two ticker loops and one more written inline became
  `monotonic.Repeat`; four filters for eligible servers became `View.ListEligible`. The dispatcher's own "no quorum"
  error became `cluster.ErrNoQuorum`.
- `Scheduler.QuarantineWorker` had no caller (the dispatcher disconnects the worker instead) and was removed with its
  test. `Replica.WaitUntilReplicated` moved to the tests. `Tracker.ApplyDirective` lost an unused parameter.
- Five files with two jobs were split: metadata's poller, identities and metrics, the controller's metrics, the host's meter.
- Metaphors and bare verbs in names were replaced, log messages start in lower case everywhere, and one error no longer
  gives its advice twice.

## Left alone

- **A shard's snapshot must fit into one 16 MiB commit.** A larger one fails permanently, and the commit loop retries it
  for ever, which stops all shards of that server. One channel with six segments, three results each and empty worker
  names measured 1,135 bytes; about 2 KB is an estimate with real names. So this takes some 8,000 live channels in one
  shard, or some 400 with a full window of 128 segments; the default is 64 shards. It was not reproduced. The fix is a
  snapshot in several commits, which changes the stored format. The configuration file states a limit instead.
- **The simulator commits every 25 ms, the product every 100 ms.** With 100 ms, one simulator test fails
  (`TestFalseClaimsDoNotDistortShedding`: 0.0067 against a limit of 0.005) and the others pass. All recorded simulator
  figures use 25 ms, so the constant stays until they are measured again.
- `peer` and `replica` each have a stream of pipelined calls. One carries small heap messages in WebSocket frames, the
  other reference-counted buffers under byte limits; a common type would be mostly parameters.
- `Router.route` has no test of its own. The tests with real processes cover it.
- The remaining tickers select on further channels or return errors, so `monotonic.Repeat` does not fit them.
