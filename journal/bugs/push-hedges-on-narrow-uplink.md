# `push` fell behind on an uplink that carried its source

- **Found by** an independent test of the clients, by a model.
- **Symptom.** With three servers and 16 to 25% of the uplink to spare, appends were 6 to 10 s apart, and 60 s of video took up to 97 s.
- **Cause.** Only bytes given to the kernel were progress. While the socket drained for over 1 s, the segment was also sent to the other servers.
- **Fix.** Every 100 ms an attempt reads its socket's `TCP_INFO`. Acknowledged packets are progress while it has a backlog.
- **Cost.** A paused server's kernel acknowledges until its buffer is full, so on a narrow uplink the next server is tried that much later.
- **Test.** `TestDrainingSocketIsProgress`.
