# One server state, and one limit

## The problem

Release 0.3.1 had three booleans per server, a private test for isolation, and relays around a failed link. Each had its own rule against acting too often, and a server's verdict on itself had none.
At 72 servers that gave [626 changes of slowness](scaling.md#real-bytes-at-73-of-the-links) in one run. The relays relied on probes between all pairs.

## The state

A server is serving, draining, slow or down, with a reason (`cluster/state.go`). Probes produce only evidence. Each server publishes its complaints in its record, and every server derives the states with one function.

| Option for the limit | Finding |
| --- | --- |
| No slow server while two were accused within 10 s (0.3.1) | A second accusation brought the first server back, and self-verdicts bypassed it. |
| One committed key with all verdicts | Not built. It is exact, but a server behind a bad link must act before it can read the key, and a rolling upgrade needs the derived form anyway. |
| **Rank complaints by the revision that first published them, and admit them up to a limit** | Chosen. All servers agree, and an earlier verdict stays. A complaint that has only arrived by probe ranks last, so it acts at once while there is room. |

The limit is a tenth of the live servers, at least one. One zone may exceed it, up to half of the servers. Servers that are down do not count: silence is proof, and no limit can keep them.
Before format version 4, complaints rank by server ID.

## The rules as built

A server is slow if two neighbors' probes take over 150 ms, while their other links are healthy, for a whole second, or after 0.6 s of silence; or if only its own probes are late. Three failed new connections count too.
A peer whose connections fail at once [needs no healthy other link](failover-delay.md#changes). The earliest complaints have priority within the limit.

While most neighbors' probes wait in queues, a server that sends 75% as much as they do is busy: only silence makes it slow, and it keeps its weight.

## A failed link

| Option | Finding |
| --- | --- |
| **Relays, as in 0.3.1** | Chosen. No capacity is lost, no verdict is needed, and so neither the limit nor the format version matters. They need a tunnel protocol, a route per peer, and a failed attempt at each change of route. |
| One end becomes slow | Built, and removed. It reused the takeover, but left that end's publishers without a path to the other end's shards: [two regressions](bugs/lasting-link-failure.md). |
| That, and the other end's shards move too | Not built. With three servers, one would own every shard. |

A server with failed links to two neighbors has two accusers, so it is slow if the limit allows, and otherwise uses relays too.

A link between servers that are not neighbors is probed only after a write or dial got no byte back for 0.2 to 0.4 s, or a copy was late. So its failure is noticed about 1.4 s after its first use, instead of 1.2 s after its beginning.

## Handshakes

A transfer that finds no idle connection dials, so slow responses cause handshakes. The data clients of a server now share a budget of one dial per ten responses, with a reserve of 1,024.
Beyond it, each client dials a peer at most every 50 ms, and a dial is dropped once its request has another connection. The etcd client's retries use the same type, `platform/budget`.
In `TestHandshakesAreAShareOfTheResponses`, 3,072 simultaneous requests open under 1,420 connections instead of one each. The gain on real servers was not measured by itself.
