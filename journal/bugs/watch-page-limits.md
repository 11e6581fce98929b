# Readers of the watch page escape the viewers' limits

**Found by** an independent test of delivery, by a model.

**How it showed.** 4,200 idle browsers on `/watch/` took all connections of a listener, so publishers were locked out. 30 HTTP/2 connections that did not read took 2.1 GiB with `limits.memory` at 512 MiB.

**Cause.** Only routes under `/hls/` counted against the limits. And on any route, a short HTTP/2 response is sent after its handler has returned, where nothing counted it.

**Fix.** The page and the preflight requests count as viewers. All HTTP/2 requests of the public listeners count against a quota until their response is flushed; beyond it, each connection keeps two.

**Cost.** One more empty frame per HTTP/2 response.

**Tests.** `TestOtherRoutesOfViewersShareTheLimits`, `TestUnreadResponsesCountAgainstTheStreamQuota`.
