# The worker protocol

## Problem

A server holds up to 5,000 untrusted workers. They dial out through proxies and load balancers,
vanish silently, and must keep their running jobs when a server fails. No wall clock is trusted.

## Decisions

Only the chosen options were built. The alternatives were rejected by reasoning, not by measurement.

| Decision | Alternative | Reason |
| --- | --- | --- |
| One WebSocket per worker; bytes over separate HTTP/1.1 requests | One HTTP/2 or gRPC connection | An upload would queue ahead of heartbeats on the same connection, and expire leases falsely. |
| A heartbeat is the worker's whole state | Events such as "started" and "finished" | A reconnect needs no replay: the first heartbeat is the handover. |
| The assignment is a signed capability | The server looks up its lease | The server that gave the lease may be dead when the result arrives. Any server can verify a signature. |
| A capability is valid while its job is open | An expiry time | That needs a shared clock. The owner is asked before a result is stored anyway; a source read on the assigning server costs one map lookup. |
| Transfers follow the control stream, and are abandoned when it fails | A progress timeout per transfer | The kernel's send buffer hides an upload's progress, so a slow link looks like a dead server. |
| The worker counts silence in ticks | Elapsed time | After a pause of the worker, elapsed time would blame the server. |
| Matching runs once per 10 ms tick | After every event | The scheduler assigns ahead, so no slot waits, and one message can carry several jobs. |
| One goroutine per session; a second exists only while it writes | A permanent writer goroutine | Half the stacks, and a reply to a heartbeat needs no wake-up. |

## What was tried and removed

- The worker first decided by itself which jobs fit into a preemption notice, from an estimate in
  each assignment. The scheduler predicts the same thing from the same heartbeats, so the worker now only
  announces its grace period.
- A signed token was to carry a worker's measured speed to its next server. The scheduler needs no
  such hint, and the field was removed.
- Transfers were first abandoned only when the server was silent. A server that has lost its quorum
  closes the session instead, and would have held an upload for up to 8 s. Any failed session now abandons them.
- Scheduler credit was hard to order: the owner closes a job before the call that delivered its result
  returns. Crediting before that call would drop a job whose commit then fails. The dispatcher
  records who is delivering, and credits that worker when the job closes.

## Measurements

32 vCPU AMD EPYC VM, shared with other load (load average up to 40), loopback, no TLS. One process with
`GOMAXPROCS=4` held three dispatchers, with a stand-in for the shard owner; a second held 5,000 real,
idle workers, all attached to one dispatcher. The driver was a temporary test.

| Quantity | Runs |
| --- | --- |
| Server CPU per heartbeat, with a reply to every second one | 52, 49, 48, 48 µs: about 1 core per 5,000 workers |
| Server heap and stacks per worker | 17 KB in all four |
| Server paused, until all 5,000 workers had joined the other two | 1.71 s, 1.81 s; split 2,479 and 2,497 to one of them |
| Server draining, the same | 0.60 s, 0.96 s; split exactly in half |

In a profile, 42% of that CPU was inside system calls and 25% in the Go scheduler's wake-ups, so
the next gain is fewer messages, not faster code. At 750 source segments per second the heartbeats of 5,000 workers
cost about 1.3 ms per segment. Since this measurement, any message from the server counts as a
reply, which should spare a busy worker some requests; that gain was not measured. Slower heartbeats
for idle workers need a lease length per worker in the scheduler, and are not built.
