# Measuring silence in revisions

## The problem

A shard moves after about 1 s of its owner's silence, and an etcd election also takes up to 1 s
(measured: 520 to 1,032 ms with the leader paused). A timer on heartbeats would declare every server
failed after a slow election, and so would an observer that was paused or whose watch lagged.

## Options

Only the last one was built.

| Option | Finding |
| --- | --- |
| etcd leases | etcd's minimum is 1.5 election timeouts, rounded up to seconds, and a new leader renews every lease. |
| Direct heartbeats between servers | Traffic grows with the square of the servers, and a reachable server may still be unable to commit. |
| Each observer counts its own heartbeats since the peer's last | Immune to elections, but observers disagree for up to one interval, and a new server believes for 1 s that long-dead servers are live. |
| **Each heartbeat carries the revision of its writer's heartbeat five intervals earlier** | Chosen. A record older than any such horizon is silent. |

The view is then a function of the stored records, so servers agree on it, and on the controller, at
every revision. In virtual time, with 2 and with 60 servers, a crash is detected after more than 790 ms and within
1,210 ms. A 2 s stall of the store and a watch that lags by a minute leave the view unchanged.

The cost is five puts per second per server, each delivered to every server: 300 puts/s and 18,000 watch
events/s at 60 servers. That is computed, not measured on etcd.
