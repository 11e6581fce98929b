# What grows with viewers on each playback route

After [hot channels](hot-channels.md) and [the memory of responses](response-memory.md), every route under `/hls/` and `/watch/` was read for work or memory without a bound, and for work outside the [request queue](essential-first.md).

| Route or state | What grew, or bypassed the queue | Now | Test |
| --- | --- | --- | --- |
| Playback tokens | The cache had 65,536 slots, so with 400,000 tokens in use nearly each request checked a signature. | Digests of the tokens of the last two minutes, in at most a sixteenth of the heap. A full cache keeps its entries. | `TestCacheHoldsAllTokensInUseAndKeepsThemWhenItIsFull` |
| Invalid tokens | Each costs a signature's check. | Unchanged: the queue's estimate of a request covers it. | |
| Blocking reloads, hinted parts, unfinished recordings | One call to the owner per viewer | Shared calls | `TestBlockingReloadsOfOnePlaylistShareACallToItsOwner` |
| Distinct waits at one owner | They could take all 50,000 calls of the stream that also commits sources. | 503 beyond 40,000 | `TestViewersLeaveCallsToAnOwnerForItsCommits` |
| Plain reloads during a failover | Each had its own retries. | Shared retries | |
| Requests that a failover, a slow holder or an offline channel had delayed | They all responded at once. | After 100 ms they take another turn. | `TestRequestsThatAFaultHasDelayedTakeAnotherTurn` |
| Joined and audio-only segments, recordings' playlists | One copy per viewer | Generated once, and counted | See [response-memory](response-memory.md) |
| MP4 files and archived segments | Only a download's start waited for a core, and only its first 32 MiB for the link. | Each 288 KiB waits for both, at the lowest rank. | `TestLongDownloadKeepsTakingTurns` |
| Thumbnails | One call to a holder and one copy per request, uncounted, and not paced on the link | Shared calls, counted and paced | `TestConcurrentReadsShareTheirCallsToAHolder` |
| Offline channels | Waiters poll every 200 ms. | Unchanged: at most half of the requests, for 4 s | |
| `cache-scope`, the watch page | Nothing is held per request. The page's files are not paced on the link. | Unchanged | |
| An admin's MP4 and export | Not counted in memory | [A budget of their own](bugs/exports-exceed-memory-limit.md) | `TestUnreadExportsStayWithinTheMemoryLimit` |

## Measurements

Three servers with one core each, TLS, `limits.memory` 6 GiB, and clients on two other cores of a shared machine. Viewers use HTTP/2 with 200 streams per connection, and return 4 s after an error.
Another channel's playlist is read at each server ten times a second. One run each, and only of the new code.

| Load | Answers | The other channel | Memory | Slow servers |
| --- | --- | --- | --- | --- |
| 30,000 blocking viewers of a signed channel, each with its own token, for 30 s | 214,095, no error | Slowest read 0.22 s | 510 MiB | None |
| 900 connections that repeat an MP4 file of 48 MB, for 22 s | 1.2 GB/s, no error | 0.14 s | 287 MiB | None |
| 30,000 clients that repeat a thumbnail, for 20 s | 530,386, no error | 0.91 s | 640 MiB | None |
| 100,000 signed viewers, for 36 s | 657,850; 29,631 of 503; 32,835 reset | 43 of 737 reads failed; appends at most 5.6 s apart | 1,805 MiB | 4 changes |
| The same, with waiters woken 32 at a time | 566,011; 112,391 of 503; 18,321 reset | 43 of 573 failed; 4.8 s | 1,857 MiB | 2 changes |
| The same number with invalid tokens, which get 403 | 639,561; 6,449 of 503; 30,498 reset | 36 of 878 failed; 4.5 s | 1,008 MiB | 2 changes |

In one process, the second check of each of 400,000 tokens took 83 µs before and takes 2.2 µs, with 28 and 24 MiB.

## Open: far more viewers than a core can answer

At 33,000 viewers per core, one server counts as slow for about 4 s, and resets its viewers. The other channel's appends stay on time.
net/http reads a request, starts its goroutine and grows its stack before the queue sees it. At 8,000 requests per second that alone takes much of a core, and the one late probe that was traced coincided with a garbage collection of 0.76 s.
A lower limit on requests would not help, because the run with invalid tokens shows that refusals cause it too. The fix is to stop reading viewers' connections while the queue is long, which has not been built.
