# Virtual time stops in `test/virtual`

**Found by** CI, where the watchdog ended `test/virtual`. An independent design review, by a model, showed a mechanism.

**How it showed.** Rarely, during a partition: "virtual time has not advanced for 1m0s", with a goroutine in `sync.Mutex.Lock` below `net/http`'s `encodeAndWriteHeaders`.
The stack of the CI failure was not kept. An earlier trace of such a hang, with a small pool's delegate partitioned, ended in a mutex of HTTP/2 too, so the identity is likely but inferred.

**Cause.** The simulated connection slept in writes of 8 KiB or more while its send buffer was full. The HTTP/2 client writes request bodies with the connection's mutex held, so the next call waited for that mutex.
`testing/synctest` does not advance time while a goroutine waits for a mutex, so the sleep never ended. The size limit was a first patch for the same thing, which covered only headers.

**Fix.** Writes of an HTTP/2 client never block; its flow control bounds them. The size limit is gone, so all writes of other protocols now block on a full buffer, as on a real socket.

**A real server does not hang this way.** Each call writes from a goroutine of its own and returns with its context, and the ping timeout closes the connection.

**Tests.** `TestPartitionedHTTP2ClientLetsTimeAdvance` (nettest) ends in the watchdog without the fix. `TestCallsBehindABlockedWriteEndWithTheirContext` (peer) shows the real-time behaviour, and passed before.
