# Whole servers in virtual time

## The problem

Failover was tested with real processes. A run took minutes, covered six faults, and failed on a busy machine. Each rare gap that such a run found had been met with one more timer.

## Options

| Option | Finding |
| --- | --- |
| Extend the simulator | It runs the state machines, but the failover bugs were in the adapters between them. |
| A patched runtime, with a fixed order of goroutines and real pauses | Not built. It needs an overlay for every Go release, and `go test` alone would not run it. |
| Embedded etcd inside the bubble | Not built. It dials real sockets and maps real files. |
| **`testing/synctest`, with a model of etcd** | Chosen. The server needed one struct, `Environment`. The load tool needed a dialer. |

The clock needs no seam, because synctest replaces package `time`. The random source has none, because the order of goroutines varies anyway: a seed repeats the faults, not the run.

The network models retransmission backoff, because that is what makes loss and healed partitions slow. The first table showed sources of 5.5 s **after** a power loss had ended:
the load tool kept using connections that were in backoff. It now drops them when a server becomes ready again, as a load balancer does.

One hang came up: a `sync.Once` around a shutdown that sleeps. A goroutine that waits for a mutex stops virtual time, so a watchdog now names it. For the same reason only large writes block.
Bubbles in one process ran several times slower than in separate ones, so `make test-virtual` starts a process per seed.

The last 1,000 schedules took 5 min 44 s in 12 processes on a busy machine. None violated a promise. Nine missed a stricter limit, and were not traced: seven had 160p30 gaps on channels whose owner had not failed,
seed 299 had a viewer's stall of 2.2 s, and seed 108 a source of 3.5 s. Those two seeds fail repeatedly.
`TestOneFault` failed once with five such gaps, after a partition from the peers, and passed 216 repeats of that case. The cause is unknown.

## Does it find old bugs?

Each fix was disabled in the current code, and the directed tests and 30 random schedules ran. The unchanged code failed one of those schedules, with a 160p30 gap, so a single failure shows nothing.

| Disabled fix | Random schedules that fail | Directed tests that fail |
| --- | --- | --- |
| Moving work from a slow server (a64eb0e) | 7 | 4 |
| Recognizing a claim that its duplicate reports as failed (540382c) | 12 | 0 |
| A draining server as the last holder (c251c7f) | 1 | 1 |
| Ending waiting requests without a quorum (dc83914) | 0 | 1 |
| No controller's role after an outage (35261ad) | 1 | 1 |
| Confirming the epoch before a read (never absent in a release) | 0 | 1 |
| Copying the clock's history (16e1b8a) | 1 | 0 |
| Giving a restarted server's shards to the others (1ff20ad) | 1 | 0 |
| Staying silent while heartbeats are late (15b84aa) | 0 | 0 |

Six of nine are found. The first two of the other three are both about a server that takes shards right after its start, so each may hide the other's absence; that was not tested.
The first set of faults found only one of nine. It lacked faults of the access to etcd, duplicate commits and very short faults, and the directed tests were written after that result.

## What it found

Four faults of the product, listed in [health-signal.md](health-signal.md), several in the delegation of a small pool's jobs, and one of the checker: it reported `object_wrong` when a slice with an unknown outcome had completed a result.
It cannot find what lies in etcd or in CPU time. The worst fault of the first run on separate machines was of that kind.

## Duration constants

Counted in `internal/`, without tests, test doubles, `cli` and `tools`:

| Count | Release 0.2.3 | Now |
| --- | --- | --- |
| Uses of `time.Nanosecond` to `time.Hour` outside comments, which are the independent values | 286 | 104 |
| Declarations `name = ...` whose value has such a unit, a base interval or the segment duration | 241 | 226 |

Most of the first difference is a change of notation: about 120 timeouts and periods kept their values, and now derive from `timing.Tick`. Only the second row shows mechanisms that are gone, net of new features.

## The discarded branch

This section describes [code that was not merged](discarded-branch.md); "now" means on that branch.

### Tracing the rare failures

Most failing seeds pass when repeated; 470 and 108 passed 14 of 14 times. So I built the tests with a `go build -overlay` that prints every assignment, upload and join, ran thousands of schedules, and kept the failures' output.

| Symptom | Cause | Change |
| --- | --- | --- |
| Seed 299: gaps 3.5 s after the save, then a stall on the source as fallback | A server has no clock samples from its own outage. As a successor it dated those saves at the outage's start. | It merges the controller's samples after each outage, as it already did at its start. |
| Seed 364: a stall | A held request's server lost power, and returned between two probes. The modelled viewer waited 10 s. | The load tool has the edge's timeout. |

After these two, 30 of 5,739 schedules failed:

| Schedules | Cause | Change |
| --- | --- | --- |
| 18 | The lowest rendition was in a bundle that ended shortly before the deadline, or never. Its server then failed, and a worker needs up to 1.5 s to notice. All renditions were lost together, so some viewers stalled on the source. | While a quarter of the slots are free, it is hedged if its bundle ends within `urgent_time` of the deadline. |
| 3 | After a failover, one server was left with one to four workers for up to 10 s. A slice that a worker sends again, just after being assigned the same one, was measured as encoded in milliseconds. I infer that this made one worker count as many. | An encode that is longer than its assignment is old measures nothing. That replaces the list of held bundles. |
| 3 | A server that was cut off from etcd alone kept workers and viewers for 2.5 s. | Probes accuse a silent server. |
| 3 | A slice was forwarded to a delegate that had just failed, and waited 8 s. | A change of the view ends the request. |
| 3 | The end of a worker's session, or a viewer's refusal, waited on a slow link. | Both connections are reset. |

With all five, 1 of 4,319 schedules failed: a link that was only just too slow took 1.3 s to be accused and 2.7 s to tell its server, with a pool of one worker. I did not measure the five apart.
`TestOneFault` passed 50 seeds, and `TestSmallPoolLosesItsServer` 120. The earlier failure of the first fits the second row; it did not recur, so that is inferred.

`TestFailuresOfTheDelegate` failed in 2 of 20 cases, with stalls of 0.7 and 0.2 s and no missed entry. **Their cause is unknown.** A viewer that has just started has about 1 s of buffer, which would fit.
Its load in virtual time found another fault: after a partition, TCP delivered a closed connection's delegations 13 s late, and the old jobs took the only worker. Such connections are now reset.
Before, 14 of 23 runs had 160p30 gaps, and afterwards none of 26. Another 7 and 4 runs hung; the one that I read had stopped virtual time on a mutex of HTTP/2.

The hedge costs little. In eleven simulated scenarios, attempts per segment rose by at most 0.02, and `capacity_share` moved by -0.0003 to +0.0014. It was not measured with FFmpeg.
