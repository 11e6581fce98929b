# A blocked log hangs a server that stays ready

**Found by** an independent design review, by a model.

**How it showed.** With standard error on a full pipe, a server passed `/readyz` but hung every RTMP publisher. After a peer's restart, no upload was saved.

**Cause.** Every log call wrote to the pipe itself, and some did so with a mutex held that writes and etcd calls need. Looking for the same mistake found that workers logged the same way, and that a log whose reader exits ends the process with SIGPIPE.

**Fix.** Servers and workers log into a queue that one goroutine writes out (`asynclog`). A full queue drops records and counts them. SIGPIPE is handled. Moving single calls out of their locks was rejected, because the next such call would bring the bug back.

**Cost.** A crash loses the records that are still queued, normally none. A stop waits up to a second for a blocked output.

**Tests.** `TestLogOutputStopsNoServer` (integration) times out without the fix. `TestEveryRecordIsWrittenOrCountedAsDropped` covers the queue.
