# A firewall that dropped only new connections went unnoticed

- **Found by** an independent test of clocks and environments, by a model. Release 0.3.0 has it too.
- **Symptom.** New connections to one server's peer port were dropped. All servers stayed ready, and one or two of five channels had only gaps.
- **Cause.** The probes kept their established connection, while other traffic opens connections on demand.
- **Fix.** Each second, a server opens a TCP connection to each neighbor, and resets it. After three failures beside timely probes, that link's probes count as late, and the usual rules find the faulty end.
  The first failure already makes the link not clean, so a rule on all servers is known to all before any acts.
- **Rejected.** Probes on new connections: their handshakes would exceed the probes' timeout on busy servers.
- **Limit.** The same rule on all servers stalls the channels that need a new connection. That is a fault of every machine, and no server could take over, so none is drained.
- **What failed.** The first fix acted only on failed dials of other traffic. A server could not tell its own firewall from one on all servers, and once all three drained.
- **Tests.** `TestServerThatAcceptsNoNewConnectionIsDrained`, `TestBlockedDialsOfAllServersDrainNone` and `TestServerThatOpensNoNewConnectionServesAllChannelsOrNone`.
