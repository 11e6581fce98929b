# A server that had lost only etcd kept its publishers

- **Found by** a review of the fixes for isolated servers, by a model.
- **Symptom.** With etcd's ports blocked between one server and the others, its FFmpeg publishers were disconnected after 26 s, and their playlists got no entry for 32 s.
- **Cause.** A server counted as [isolated](isolated-server-keeps-publishers.md) only if its probes failed.
- **Fix.** Its peers already accuse it when its heartbeats are missing, which they see only while etcd works. Without a quorum, two accusers now make it isolated. The same run gives 8 s and 13 s.
- **Rejected.** Counting the accusers also while its probes are late. That disconnected the streams of a server behind 700 ms of delay, which still saved them.
- **Cost.** Such a fault of 8 to 20 s now ends the connection. An outage of etcd for all servers still ends none.
- **Test.** `TestServerWithoutEtcdDisconnectsItsStreamsOnlyIfOthersHaveIt`.
