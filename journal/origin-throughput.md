# Playlists per core at the origin

The target was 20,000 requests a second per core. Setup: three servers with one core each on 8-vCPU AMD EPYC VMs, 150 live
channels, and wrk on the first server's machine with 1,000 connections and Zipf popularity. Two thirds of the
requests are forwarded, and every one waits for a read of etcd. Pacing holds the core at 85%, and the channels take about 21%.

A profile of the plain version had 33% in system calls and 16% in our handler. Most of the rest was net/http:
a goroutine for the background read, a context, deadlines, and the copying of headers.

| Version | Requests/s, three runs | Per core that they used on that server |
| --- | --- | --- |
| net/http | 7,781, 10,849, 8,979 | 12,000 to 17,000 |
| `internal/http1` | 12,470, 14,369, 13,323 | 20,000 to 23,000 |

The two ran at the same time on different VMs. The two other servers each spent about 0.07 cores more, which makes it
16,000 to 19,000 for the cluster. Dropping the context and timer of a routed read is in both rows, and was not measured alone.

System calls are now 60% of a request's path: one write, one read, and one read that finds nothing. Only batching them, with
io_uring, would gain much more.

A second HTTP parser is a risk, so it accepts only what cannot be read in two ways, calls the ordinary
handlers, and is fuzzed against net/http. I rejected a special path for playlists alone: a cache mixes playlists and segments
on its connections, so every connection would soon have moved to net/http.

## Through nginx

wrk's closed loop measures the misses, not nginx: 8 connections gave 500 requests/s, because a miss waits for the origin or for
nginx's cache lock. With 512 connections on 250 playlists, one edge with four workers gave 139,000 to 156,000. With all 15,000
playlists it gave 33,000 to 64,000, since each miss also creates and renames a file.

## Checked, on all three servers

`benchmarks/viewers` replaced wrk, which checked nothing. It loads all three servers and counts the CPU time of all three, on an idle 32 vCPU VM.

| Least time between two reads of etcd | Connections | Requests/s | Per added core |
| --- | --- | --- | --- |
| 4 ms | 3,000 | 56,400 | 26,700 |
| 10 ms (kept), side by side, with `GOGC=400` | 3,000 | 60,600 | 27,900 |
| 10 ms, two other machines | 1,500 | 55,300; 46,300 | 28,500; 23,800 |

So most of the distance from the earlier 16,000 to 19,000 is the method and the machine, not the code. Before, one server took all requests, and the other two paid
the fixed cost of confirmations and batches for a quarter of the traffic. System calls are 53% of the servers' time, much of it loopback TCP, and no function
of ours exceeds 2%. Halving the remaining user time would give an estimated 33,000.
