# HAProxy cuts off a paced file of a very low bitrate

**Found by** an independent test of the fixes of access control, by a model. Open.

**Symptom.** A file of an hour at 77 kbit/s was posted at full speed. After 75 to 100 s, HAProxy logged `SD`, and curl failed with a broken pipe, in two of two runs. Posted to a server, it continued. Files of 174 to 886 kbit/s were not cut within 210 s.

**Cause**, by reasoning. The server reads [such a file](balancer-cuts-paced-file.md) in real time, and Linux reopens a receive window only once a sixteenth of the buffer is free. At this bitrate that takes over 30 s, so `tcp-ut` takes the server for a paused one.

| Considered, and not built | Objection |
| --- | --- |
| A longer `tcp-ut` | A paused server keeps its live publishers for as much longer. |
| None for requests with `Content-Length` | It omits RTMP and chunked uploads. |
| `on-marked-down shutdown-sessions` | A server has one check, which must stop new connections within 1 s, and would then end the established ones too. |
| A fixed receive buffer in the server | `net.core.rmem_max` allows 416 KiB by default, which limits distant publishers. |

**Test.** `TestBalancerKeepsAStreamWhoseServerReadsSlowly` is expected to fail.
