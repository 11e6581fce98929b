# A survivor took itself for isolated

**How it showed.** Under 1 s after the loss of one of three one-core servers, a survivor logged `reason=isolated` for about 0.1 s. It dropped its workers, whose handshakes then saturated both survivors. Sources took up to 11 s.

**Cause.** A server that hears no peer for 0.5 s gives up its quorum early. One peer was dead, and the other's probes were late, probably behind the failed server's clients in the run queue. The request gate started only after a busy sample.

**Fix.** A loaded server starts the gate at its first accusation. For 3 s after one, or without CPU headroom, it loses its quorum only by the usual timeout of 2.5 s. A real partition of such a server is noticed up to 2 s later by that server.

[Later](../failover-delay.md#changes), the 3 s were replaced: two peers must fall silent at one time and in one way (`TestPeersAreLostTogetherOnlyAtOneTimeAndInOneWay`).

**Test.** Only `TestSurvivorsCarryTheHighestAdmittedLoad` covers it, outside CI. See [the runs](../survivors.md).
