# An isolated server kept its stream publishers for 23 s

**Found by** an independent test of publishing clients, by a model.

**Symptom.** A server was cut off from the other two, but not from its publishers. It disconnected them after 23 s and discarded what they had sent.
Playlists stood still for 30 s, and one of eight broadcasts ended although its publisher reconnected at once.

**Cause.** A save was retried for 20 s whatever the error. Ingest did not use what membership knows after 0.5 s.

**Fix.** A stream is disconnected once its server has had no quorum and heard no other server for 5 s. In an election the others are heard.
With real processes, publishers were disconnected after 5.5 s, and playlists stood still for 12 to 13 s.

**Rejected.** The lack of a quorum alone would disconnect every publisher of a cluster whose etcd stalls, with no better server to go to.
A shorter timeout would drop streams in partitions that lose nothing, and FFmpeg does not reconnect by itself.

**Cost.** A partition of 5.5 to 20 s, or the loss of both other servers for that long, now ends the connection. Its unsaved frames are [saved later](outage-discards-streams.md), unless the publisher has continued elsewhere.
Two servers that are cut off together keep the limit of 20 s.

**Test.** `TestOnlyAnIsolatedServerDisconnectsItsStreams`.
