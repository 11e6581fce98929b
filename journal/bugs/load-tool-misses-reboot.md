# The load tool misses a reboot between two probes

**Found by** `TestRandomFaults`, seed 221, in 2 of 60 runs.

**How it showed.** A viewer stalled for up to 0.9 s, at its start.

**Cause.** Its first playlist request was held by a server whose machine lost power and was back after 0.23 s. A waiting client sends nothing, so it got no reset, and waited for its timeout of 10 s. No server can end that wait.
The load tool's probe did get a reset, but `net/http` repeated it on a new connection.

**Fix.** A probe whose connection breaks ends the server's requests, as any other failed probe does. No limit or assertion changed. The seed then passed 120 of 120 runs.

**Remains.** By reading, the tool still misses a reboot that ends just before its probe times out, if the server has answered another request by then.

**Test.** `TestBlockedRequestEndsAfterARebootBetweenTwoProbes`.
