# A server that reached only a non-member kept its streams

- **Found by** an independent test of the fixes to streams, by a model. Release 0.3.0 has it too.
- **Symptom.** One of five servers reached only a server without an etcd member. Its streams' playlists got no entry for 29 to 32 s.
- **Cause.** A server without a quorum counted as [isolated](isolated-server-keeps-publishers.md) only if it heard no peer.
- **Fix.** It also does while most of its links are bad and a peer accuses it. Only a peer whose own links mostly work accuses, so a stall of etcd still disconnects nobody. With real processes, publishers were disconnected after 7 to 8 s, and playlists stood still for 13 s.
- **Cost.** Such a partition of 8 to 20 s now ends the connection. Servers that are cut off together accuse nobody, and keep the limit of 20 s.
- **Test.** `TestServerThatReachesOnlyANonMemberDisconnectsItsStreams`.
