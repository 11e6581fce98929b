# The proxies' own errors lacked CORS and `no-store`

**Found by** an independent reading of the delivery code, by a model. The reproduction showed it for HAProxy too.

**How it showed.** A blocking reload during a broadcaster's absence got nginx's 504 without `Access-Control-Allow-Origin` or `Cache-Control`. With all servers down, nginx's 502 and HAProxy's 503 had no CORS header, and mostly no `no-store`.

**Cause.** Only the servers set these headers.

**Fix.** nginx adds each to an error that lacks it. HAProxy sets both on viewers' 5xx responses. No cost was measured.

**Test.** `TestProxyErrorsAllowAnyOriginAndAreNotCacheable`.
