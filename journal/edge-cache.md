# An nginx edge that never goes backward

## Problem

Three faults, all reproduced against the file of release 0.2.3:

1. With `sendfile off`, a sequential client saw 44 older playlists in 865 updates. nginx sends a response from memory buffers before it renames the cache file, and the
   next request gets the previous entry as "updating". `postpone_output` holds back only file buffers, which need `sendfile on`.
2. A blocking reload had its own cache entry, so a plain reload after it was up to 2 s older.
3. The key had the normalized path and one parameter, but the origin got the raw request. `/hls/live//master.m3u8` stored its redirect under the real key.

## Options

Stock nginx has no shared variable and no purge, so the order has to come from the cache itself.

| Option | Why not |
| --- | --- |
| `proxy_cache_background_update` | Fixes 1 only, and a playlist's only viewer always gets the previous version. |
| No blocking reloads at the edge | Monotonic and short, but players then learn of a segment up to a reload interval later. |
| A key per time slot, fetched at the slot's end | Linearizable, but every request waits for its slot and for the cache lock's 500 ms poll. |
| Blocking reloads also write the plain entry | Two writers. A plain update that the origin answered before an append can be stored after it. The test fails this way 13 times in 3 runs. |
| `limit_conn` as a mutex for the writers | It refuses instead of waiting, and nginx has no way to sleep before a retry. |
| **A cache lock on a key that is never stored, as a mutex** | Chosen. |

A miss now passes through a loopback server: `/wait` (blocking reloads only; the origin answers 304 when the entry exists), `/lock`, `/store`. Only `/store` writes, and it
answers after the rename. That last step depends on `sendfile on` and plain HTTP/1.1, which the file now sets itself, whatever the viewer's connection uses.
Hits take the same single lookup as before. A blocking reload costs the origin two requests instead of one, and 500 ms more if it meets another update.

At 110,000 requests/s the first version failed twice. A cold cache overflowed the loopback listener's backlog, which gave 504. Then one nginx worker accepted nearly all
loopback connections, updates fell from 6,100 to 4,600 a second, and one run of three missed the rate. With `backlog` and `reuseport` three runs of three passed. In two of them nginx
still logged 93 and 190 entries as locked for over 3 s; I did not find out when.

The loopback server has a TCP port, because nginx does not start while the Unix socket of a killed predecessor exists.

After the change: no regression in 1,739 updates (`sendfile` off, on, and TLS), and none in 8 plain reloads after a blocking one.

## TLS to the origin

`listen.viewer` takes TLS and plaintext on one port. An edge cannot switch all its origins at the instant of their upgrade, and a cache on the same machine needs no TLS.
The secret is what needs protection, so it is refused in plaintext from another machine.

## Request rates

Release 0.3.0, on a 32 vCPU AMD EPYC VM. They were not measured again for release 0.4.0.

| Benchmark | Three runs |
| --- | --- |
| `make bench-edge VIEWERS_FLAGS='-rates 110000'`: playlist requests/s answered | 113,000; 112,500; 109,600 |
| Of those, reached the origin | 6,000; 6,000; 6,100 |
| Older playlists | 0 |
| `make bench-origin` at 15,000 requests/s on a busy machine: answered per added core | 10,200; 11,400; 11,400 |
