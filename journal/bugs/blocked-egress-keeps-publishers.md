# A server that cannot open connections keeps its publishers for 24 s

**Found by** a review of [the fix for its shards](blocked-egress.md), by a model.

**How it showed.** A firewall rule dropped one server's connections to its peers, but not theirs to it. It kept its RTMP and SRT publishers for 24 s and saved nothing of that time.

**Cause.** A server counted as [isolated](isolated-server-keeps-publishers.md) only if it heard no probe.

**Fix.** It also counts as isolated while it finds itself at fault, hears its peers, and has had no response from any for 2 s. Probes give up after 150 ms, so a server at fault sends one a second with a timeout of 3 s.
With real processes, FFmpeg was disconnected after 6.6 to 7.0 s. A block of 4 s on one server, or of 3 s on all, disconnected nobody.

**Rejected.** Disconnecting from every slow server: behind 700 ms of delay it still saves every segment, and FFmpeg does not reconnect.

**Cost.** A block of 7 to 20 s now ends the connection.

**Test.** `TestOnlyAServerWithBlockedEgressDisconnectsItsStreams`.
