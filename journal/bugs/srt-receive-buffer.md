# One SRT connection exceeds `limits.memory`

**Found by** an independent design review, by a model.

**How it showed.** Packets with sequence numbers far ahead and timestamps in the future took over 512 MiB in 27 s.

**Cause.** gosrt 0.14 held every packet until its time, without a window.

**Fix.** gosrt 0.19 bounds the buffer, here to 25,600 packets. A sender whose window is full skips packets silently, so a connection that fills the buffer is ended with a message that names the latency.

**Cost.** Latency times bitrate is limited to about 250 Mbit, such as 5 s at 50 Mbit/s.

**Test.** `TestReceiveBufferIsBounded`.
