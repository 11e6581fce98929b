# HAProxy cut off the end of a paced file

**Found by** an independent test of clients and connectors, by a model.

**Symptom.** Of a file of 7 minutes that was sent at full speed, the last 11 to 22 s were lost, over RTMPS and HTTPS.

**Cause.** The server reads such a file in real time, and the sockets' buffers hold more than 30 s of it. HAProxy took that for inactivity.

**Fix.** Streams have a timeout of 20 minutes, which is 15 MB at 100 kbit/s. The servers end idle streams themselves. `tcp-ut` ends the connection to a server that accepts no byte for 30 s, as the old timeout did. It first stood in `default-server`, where HAProxy 2.6 accepts and ignores it.

**Cost.** A stream that the buffers hold entirely waits up to 20 minutes for the response of a paused server.

**Test.** `TestBalancerWaitsForAServerThatPacesAStream` and `TestBalancerDisconnectsAStreamWhoseServerReadsNothing`.
