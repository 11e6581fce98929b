# HAProxy cut off a paced file of a very low bitrate

**Found by** an independent test of the fixes of access control, by a model.

**Symptom.** A file of an hour at 77 kbit/s was posted at full speed. After 75 to 100 s, HAProxy logged `SD`, and curl failed with a broken pipe, in two of two runs. Posted to a server, it continued.

**Cause.** The server reads [such a file](balancer-cuts-paced-file.md) in real time, and Linux reopens a receive window only once a sixteenth of the buffer is free. At this bitrate that takes over 30 s, so `tcp-ut` takes the server for a paused one. A file that waits for its turn is not read at all, whatever its bitrate.

**Fix.** When a stream's window has been closed for 15 s, the server shrinks the socket's buffer to 128 KiB, and moves bytes from it to the heap until the window reopens (`socket.ReadAhead`). A paused server does not, so HAProxy still disconnects its streams.

**Cost.** Such a stream moves its socket's content to the heap once, and a waiting file then takes 16 to 128 KiB per 15 s. All streams together get an eighth of the heap, or half of the buffers if that is less; beyond that, HAProxy cuts them off as before.
The smaller buffer would slow distant publishers, so a balancer must be within a round trip of 5 ms.

| Considered, and not built | Objection |
| --- | --- |
| A longer `tcp-ut` | A paused server keeps its live publishers for as much longer. |
| None for requests with `Content-Length` | It omits RTMP and chunked uploads. |
| A second, slow check with `on-marked-down shutdown-sessions` | Whatever refuses new connections for 30 s, such as a full listener or connection table, would end every healthy stream. |
| Interim responses as a sign of life | FFmpeg never reads them, so its close would reset the connection and discard the stream's end. |
| A small receive buffer from the start | It limits distant publishers. |

The first version stopped at an eighth of the buffer, and failed its test once: on loopback the kernel joins the packets into one, whose memory counts until its last byte is read.

**Result.** On real processes, a file of two hours at 90 kbit/s was cut off after 135 s before the fix. With it, the upload still ran when it was stopped, after 170 s and 290 s.

**Tests.** `TestBalancerKeepsAStreamWhoseServerReadsSlowly`, `TestUnreadStreamIsReceivedUpToTheLimitAndKeepsItsOrder`.
