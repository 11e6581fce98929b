# CPU time per segment at peak counts

**Target.** 0.7 of release 0.4.0 (e2371330) with 3,000 channels, 5,000 workers, three servers, TLS and 1% of the bytes. **It was missed**; see [the result](#result).

## Where the time goes

`taskset -c 12-31 benchmarks/cost/profile.sh BINARY peak 0-11`, on a 32 vCPU AMD EPYC VM with the data on tmpfs. Percent of the servers' samples, with the kernel's work:

| Component | Per segment | 0.4.0 | 70a3d63d, three runs | 625ce6a7, two runs |
| --- | --- | --- | --- | --- |
| HTTP/2 outside handlers | 5.3 playlists | 13.0 | 13.4 to 14.8 | 12.5, 12.4 |
| HTTP/1.1 outside handlers | 5.5 segments, 2 inputs, 2 uploads, 1 source, 1 thumbnail | 12.0 | 11.8 to 12.4 | 13.3, 13.2 |
| Workers' control streams | 29 heartbeats, 13 replies | 11.7 | 11.5 to 12.4 | 13.0, 12.9 |
| Handlers of playlists and segments | | 8.1 | 7.9 to 8.7 | 9.2, 9.1 |
| Handlers of inputs, results and sources | | 13.2 | 12.3 to 12.7 | 12.5, 12.4 |
| Copies and the store | 10 | 12.0 | 6.6 to 12.1 | 7.6, 7.4 |
| Calls between servers | 4 | 5.2 | 5.0 to 5.4 | 4.7, 4.8 |
| etcd | | 6.4 | 6.0 to 6.2 | 6.6, 6.6 |
| Collections, stack growth | | 7.3 | 7.7 to 9.9 | 7.9, 7.9 |
| The runtime's scheduler | | 7.1 | 7.2 to 8.1 | 8.3, 8.8 |
| **ms per segment** | | **7.74** | **7.69, 7.40, 7.34** | **5.80, 6.66** |

The counts follow from the protocols' intervals. The fixes since 0.4.0 (70a3d63d) cost nothing that these runs can show.
No Go function has 3%. Reading one heartbeat takes about 18 µs, so I suspected cache and TLB misses, since each message touches another connection. The VM has no hardware counters to confirm that.

## Changes

Two runs of one binary differ by up to 15%, which is more than any single change. So most rows ran the change on one or two servers of a cluster, all three on one core with
180 to 240 channels, and compare their samples, mostly with the roles swapped in a second run. Shares there exclude etcd, whose cost is fixed. "At peak" compares a component with the control streams in the table above.

| Change | Gain by itself | Cost |
| --- | --- | --- |
| Huge pages for the heap | 5% and 6% | Nothing below a memory limit of 1 GiB, where it is off: with 320 MiB, the peak rose from 294 to 299 MiB. At peak counts the RSS did not rise, unlike with the [earlier attempt](server-cost.md#changes). |
| Profile-guided optimization | About 6% of the user time, or 4% | A first `make build` takes 210 CPU-seconds. |
| The frames of an HTTP/2 response share a system call | 1%; at peak about 2.5% | Up to 3 ms per response |
| One stack growth per HTTP/2 request, at its start | 1.9% | 16 KiB for each waiting request, where some had 8 |
| At most one message per 4 ms on a call stream | None; at peak about 0.8% | Up to 6 ms per message of a busy stream |
| The scrubber has its own buffer | 1.5% in page faults, which a long run would not have | None. The RSS at peak fell from 1,750 to 1,660 MB, and a cached object is no longer evicted for it. |
| A local job is checked without contexts | At most 0.4%, from the profile | None |

Two small runs failed because the servers' one core was saturated on a busy machine: one of 0.4.0, and one of a mixed cluster with 224 violations from its first segments on. I did not use their figures.

## Tried and dropped

| Option | Result |
| --- | --- |
| `GOGC=200` | At peak, collections fell from 5.4% to 3.1%, and the RSS rose from 1,660 to 1,997 MB. |
| The random write scheduler of `x/net/http2`, which does not scan the waiting streams | 1 to 2%. It is deprecated, and has no effect from Go 1.27 on. |
| Counting HTTP/2 streams by `CloseNotify` instead of a flush | No gain: its two goroutines cost what the frame had. |
| Growing the stack to 8 KiB | No gain, since a local playlist needs 16. |
| `GODEBUG=gcshrinkstackoff=1` | Under 1%, for more memory |

## Not built

Gains are estimates from the profile.

| Option | Gain | Why not |
| --- | --- | --- |
| Rarer heartbeats or replies | Up to 6% | A silent worker or server would be found later, or a short stall would count as a failure. |
| One slice per segment | 6% | The scheduler slices because one core is too slow for the deadline. |
| One object for a bundle's results | 4% | It changes the stored format and the segments' URIs. |
| The edge asks the owner for playlists | 4% | A playlist's URL cannot name its owner, which changes. The load tool asks other servers on purpose, to find stale answers. |
| Fewer processors per busy core | Up to 4% | A survivor would get its processors later. |
| The thumbnail follows the results in their request | 2% | Forwarded and hedged uploads would carry it too, and streams would still need the other route. |
| Confirming epochs every 25 ms instead of 10 | 1% | It lowers the rate of reads per connection. |
| Calling the local etcd member without gRPC | None | That is already so. |

## Result

625ce6a7 has all changes but the profile-guided build and the stack. It took 0.78 and 0.91 of the time of 70a3d63d, alternating on one machine, with no violation. Against 0.4.0's single run, on another machine, that is 0.75 and 0.86.

**The final code has no valid run of this case.** It also has [workers' and publishers' standby connections](failover-delay.md), which add requests and memory. The one series ran while the host withheld about 7 of the 32 cores, and all its runs failed:

| Commit | ms per segment | `capacity_share` | Violations | RSS, MB |
| --- | --- | --- | --- | --- |
| e2371330 | 9.19, 8.85 | 0.02, 0.05 | 4,260, 3,361 | 1,546, 1,724 |
| 1283c249 | 10.90, 10.97 | 0.79, 0.96 | 4,457, 2,255 | 2,218, 1,999 |

The times are not comparable, since 0.4.0 published almost no rendition. The host is the likely cause of the failures, but they were not traced. The RSS needs a run on a quiet host too.

What stands in the way is the first table: about half of the time is in `net/http`, TLS, WebSocket and the kernel's sockets, for about 16 requests and 42 control messages per segment.
Each way to send fewer changes a format or a timeout. With all bytes, these costs are a fifth of the total, so the same milliseconds are a much smaller share.
