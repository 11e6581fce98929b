# A firewall that dropped only new connections went unnoticed (partly open)

- **Found by** an independent test of clocks and environments, by a model. Release 0.3.0 has it too.
- **Symptom.** New connections to one server's peer port were dropped. All servers stayed ready, and one or two of five channels had only gaps.
- **Cause.** The probes kept their established connection, while other traffic opens connections on demand.
- **Fix.** After a failed dial, a server already tried a direct connection and a relay. If both fail while its probes are timely, it now closes their connection, and so does the relay after its own check. The probes then fail, and the server is drained.
  In the same case one segment of one channel had gaps.
- **Rejected.** Probes on new connections: their handshakes would exceed the probes' timeout on busy servers.
- **Limit.** Nothing is noticed until a running server needs a new connection. Another server that restarts before then can fail `/readyz`; the service continued in that run.
  That restart is a second machine's failure during the first, and so outside the guarantees, although `/readyz` did not show the first.
- **Limit.** The same rule on all servers stalls the channels that need a new connection. That is a fault of every machine, and no server could take over, so none is drained.
- **Open** for a server that cannot open connections. The first version drained it too. An independent test, by a model, showed that the same rule on all servers then drained working ones, once all three. A server cannot tell the two cases apart by its own dials, so the relay must now be reachable.
- **Tests.** `TestServerThatAcceptsNoNewConnectionIsDrained`, `TestBlockedDialsOfAllServersDrainNone`, and the expected failure `TestServerThatOpensNoNewConnectionServesAllChannelsOrNone`.
