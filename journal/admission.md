# Admission from measured load

Runs are single ones on AMD EPYC VMs of 8 or 4 vCPUs, joined by a user-space tunnel.

## Problem

Only `limits.channels` refused a broadcast. A fixed number is wrong for every other machine and bitrate.
It was also read from a count that was 250 ms old, so a burst passed it.

## Options

| Option | Verdict |
| --- | --- |
| Refuse while measured CPU is high | A channel's cost shows seconds after its start, so a flood is admitted whole. Not built. |
| Every server decides alone | A refused publisher tries the next server, and its jobs land on the same owner. Not built. |
| **The owner decides, and counts reservations** | One routed call per new broadcast. The count is exact, and a retry elsewhere finds its reservation. |
| Use the machine's idle time as the CPU signal | Workers at idle priority on the same machine would close it for ever. Used only to pace viewers. |

The limit is a smooth, strictly rising function of the priority. That gives the order without a queue or any state.

## Projection

| Version | Result |
| --- | --- |
| Measured usage per measured channel, times the new count | A burst was charged with the fixed costs of its first channels: 686 refusals among 3,000 starts on three 8-core servers that then used a quarter of their CPU. |
| Unmeasured channels enter that mean with an estimate (releases up to 0.2.3) | 180 to 1,040 refusals. After a mass restart, 600 channels on three cores stayed offline for good (6,565 refusals): their viewers' polls took 60 to 85% of the CPU, and counted as load. |
| **Estimates for all channels, plus their standing error** | No refusal in either case. |

The fault was in using a measurement of the last 4 s at all. It holds handshakes, channel creation and polls, which end when the channels are live.
Now every live or reserved channel has an estimate from its bitrate, and measurements only correct the sum, by the error nearest to zero among the 4 s windows of the last 12 s.
That is the rule which the queues had already: only what stands is load. It also works downward, so a stall with idle cores admits nothing extra.

Polls for offline channels do stand. The pacer put a request at 40 µs, which is true of a hot playlist; these took about 160 µs (0.8 cores for 5,000 a second), because each is forwarded and
confirmed by etcd nearly alone. Admission now deducts 200 µs per request. That is too much for hot playlists, so the deduction never takes the channels below 1.5 times their estimate.
Each part has a unit test; on machines they were only run together.

Three 8-core servers, three load machines, `mass-restart.yaml` at payload scale 0.01, one run each:

| | Refusals | Violations | Source p99 / max |
| --- | --- | --- | --- |
| 3,000 channels | 0 | 0 | 425 / 711 ms |
| 3,480 channels, TLS | 0 | 0 | 854 / 1,667 ms |
| The same, release 0.2.3 | 12,593 | 0 | 706 / 1,378 ms |

Not chosen:

- **Cap a channel's measured cost at a multiple of its estimate.** An SRT stream costs ten times the estimate, and would be admitted until the cores were full.
- **Scale the newest error to the new channel count.** Estimates that were 2.5 times too high then reached only 1,445 of 1,500 channels in 50 s. Each window's error is now scaled from its own count.

The price: estimates that are too low are corrected after 12 s instead of 4. The estimate for a 3 MB source is 14 ms of CPU time, or 29.3 ms with TLS: two thirds of the measured cost,
which the limit's room for a server's loss covers.

## Flood

9,000 channels within a second beside 3,000, on the three 8-core servers with TLS, hurt the live channels with either projection. Both runs were invalid, with the load tool's timers 3 s late.

| | Refusals | Segments saved | Violations | Source p99 / max |
| --- | --- | --- | --- | --- |
| Release 0.2.3 | 31,938 | 102,044 | 5,904 | 4.0 / 11.7 s |
| Standing error | 46,920 | 97,355 | 13,899 | 5.9 / 18.4 s |

In the second run one server lost its shards for some seconds. I infer that the 45,000 new polling clients do the damage rather than the admitted channels: the servers saved no more segments than before, and
the pacer's guaranteed rate, meant as a fifth of the cores, is four fifths at 160 µs a request. That guess was wrong; see below.

### The flood, reproduced

`broadcast-flood.yaml` with TLS at payload scale 0.01, on three 2-core servers. On VMs whose tunnel shares those cores (`--scale 1.2`), a valid run had 9,208 violations: the servers
lost their quorum 15 s after the flood, and never regained it while the load lasted. They had answered six polls for offline channels by then, because the load tool starts no observer for a refused channel.
Three things sustained the overload:

| Cause | Evidence | Change |
| --- | --- | --- |
| A late request makes its client open another connection | Handshakes took 26% of the CPU time | While saturated, handshakes get a fifth of the cores. They poll for a token instead of queueing, because a queue's head belongs to clients that gave up. |
| The pacer never held anything back | Its floor was 10,000 requests/s; 6,000 errors a second filled the rest of the cores | A request costs 200 µs, not 40. Admission counts the viewers' floor as load, since pacing cannot take it back. |
| Commits waited for the scheduler | See [scaling](scaling.md#release-030) | |

On one idle 32 vCPU machine (`--scale 1.5`), alternating, before and after these changes. They were not measured one by one.

| | Before | After |
| --- | --- | --- |
| The flood: violations | 0, 0, 0; in another series 12,282, 0, 0 | 0, 0, 0 |
| Its slowest source, s | 5.4, 4.7, 5.0 | 0.86, 0.77, 0.84 |
| Also two busy loops on each server core for 8 s: sources saved in the last 15 s, of about 8,700 | 25, 1,312, 1,319 | 11,131, 8,894, 9,260 |
| Its violations (five of six runs invalid, for unjudged entries) | 10,492, 24,122, 18,377 | 53,025, 28,699, 21,365 |

So the cluster now recovers, but works off its backlog late, and the checker can judge more of it. With only the first two changes, one of three runs on a host that was 45% slower still had violations,
and so had the VMs with the shared tunnel, where admission believes in cores that the server does not get. That is open: admission knows the process's CPU time, not what the kernel and the hypervisor take.

Requests for offline channels got their own rate first, for the wrong guess. It changed nothing in this flood (7,982 violations), and stays for mass restarts, where such polls did take most of the CPU.
Its first version used the registry's live index, which lists a channel only with its first complete segment: that caused the 5 s sources in "before". It now paces only channels that an owner has just called offline.

An earlier, smaller flood with the second projection (`broadcast-flood.yaml`, three servers with two cores each, payload scale 0.02):

| | Live channels on one server | Its CPU | Source p99 / max | Missed | Violations |
| --- | --- | --- | --- | --- | --- |
| `limits.utilization: 0` | 1,049 | 65% | 587 / 1,234 ms | 0.64% | 0 |
| Default | 695 | 54% | 328 / 620 ms | 0.25% | 0 |

I expected the unprotected servers to collapse. They did not: the workers ran short, 720p60 was shed, and
batches grow with load. What they lacked was room for a server's failure.

Admission did not prevent a collapse of the network (payload scale 0.18, twelve 4-core servers). All 3,000
channels start within 4 s, the estimate knows no bandwidth unless `limits.write_rate` is set, and write latency
reacts only afterwards. [scaling.md](scaling.md) has what made that collapse worse, and [overload.md](overload.md) what contains it.

On release 0.3.0, in `broadcast-flood.yaml --tls --scale 1.5 --payload-scale 0.01`, 3,600 broadcasts started within a second beside 900, on three 2-core servers. Three runs had no violation, and no source took over 0.9 s.

## Viewers

A refusal costs about as much CPU time as a playlist, and a closed-loop client asks again at once. So requests
are delayed instead. With 3,000 connections asking a 2-core server for playlists as fast as it answered, the server
stayed at 84% CPU and answered 23,000 a second, and the source p99 was 278 ms (260 ms without them, at another load).

Stalled readers were first bounded only in buffer memory. With 2,000 of them added to such a flood, the cluster's mean save time
rose from 120 to 326 ms for a while. That run was overloaded before they came, so it proves little, but it showed that
each could park megabytes in the kernel, whose TCP memory all connections share. They now get `TCP_NOTSENT_LOWAT`.
Repeated at payload scale 0.08, the run had no violation and a source p99 of 880 ms. I did not find what that tail consists of.

## The rules as built

With S servers the limit is `limits.utilization` × (S − 1)/S. Priority p multiplies it by 1 + p/(4(|p| + 1)), so a lower priority is refused first.
A broadcast counts from its admission, with a cost estimated from its bitrate. Measurements correct the estimates after 12 s, so a mass start causes no refusal.

| `sparecast_resource_usage` | Share of |
| --- | --- |
| `cpu` | The cores that affinity and cgroup allow, without what viewers use beyond a fifth of them |
| `heap_memory` | `limits.memory` less `storage.memory_limit` |
| `disk_space` | The store's space, if the present write rate lasts for `retention` |
| `write_rate` | `limits.write_rate`, if set |
| `buffer_memory`, `write_latency` | `storage.memory_limit` and 1 s; the lowest value of the last 4 s |
| `bandwidth` | 1 while renditions are shed for [saturation](../docs/sizing.md#saturated-disks-and-links) |

| Work | May use | Beyond that |
| --- | --- | --- |
| Viewers' requests | Idle CPU time, and always a fifth of the cores | Delayed until 15% of the machine is idle |
| New TLS connections | The same again | Closed after 1 s |
| Playlists of offline channels | 250 requests/s per core | 503 after 4 s |
