# A server's failure interrupts segments behind a proxy (open for HAProxy)

- **Found by** an independent test of [the reset of a slow server's viewers](slow-server-holds-viewers.md), by a model.
- **Symptom.** With three real servers, one was throttled and then made slow, paused or killed. Of about 3,600 downloads of 3 MB, 8 through HAProxy and 2 through nginx ended early. None did before the first fault.
- **No wrong answer.** Each ended short of its `Content-Length`, so curl reported an error, and each retry returned the right bytes, also from nginx's cache.
- **Players.** A test proxy cut one segment in half for each of eight players. FFmpeg 5.1 skipped 2.0 s and mpv stalled for 1.8 s. The other six played on without a stall.
  So these two keep the limit of 0.5 s through a server's crash only if they are not downloading from it.
- **Cause.** Neither proxy repeats a request once it has the response's header, and these two players do not repeat a download.
- **Tried.** HAProxy 2.6 with buffers of 4 MiB, `http-response wait-for-body` and `retry-on all-retryable-errors` still forwards the half.
  Removing the reset would not help at a crash or pause, and would bring back the delay of a slow server's playlists.
- **Fix for nginx.** It [fetches the whole segment](../edge-timeouts.md) before it forwards any of it. HAProxy could do so only with buffers of a segment's size for every connection.
- **Tests.** `TestInterruptedSegmentIsAnErrorAndIsNotCached` and `TestEdgeCompletesAnInterruptedSegment`. `TestBalancerCompletesAnInterruptedSegment` is expected to fail.
