# SRT is unreachable over IPv6

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** In a cluster that `init` had set up with IPv6 addresses, HTTPS and RTMP worked, while SRT connections failed and nothing was logged.

**Cause.** `init` writes `0.0.0.0`, which Go's TCP listeners take as all addresses, and gosrt as IPv4 only.

**Fix.** The SRT listener takes it as the others do, so existing configurations need no change.

**Test.** `TestUnspecifiedAddressListensLikeAnEmptyHost`.
