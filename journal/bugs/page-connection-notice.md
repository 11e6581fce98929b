# The watch page reported a lost connection while only the broadcaster was absent

**Found by** an independent test of delivery, by a model.

**How it showed.** "The connection was lost" appeared for 0.3 to 5.6 s.

**Cause.** A server ends a blocking reload with 503 after 12 s. A proxy retries it, so the page's own timeout of 15 s came first, and counted as a network error.

**Fix.** The timeout of a blocking reload counts as its 503 does. The plain reload that follows decides.

**Cost.** If the network drops packets silently, the notice comes 16 s later.

**Test.** `test/players/channel.test.js`.
