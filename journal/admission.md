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

The first version divided measured usage by the measured channels, and multiplied by the new count. It
charged a burst with the fixed costs of its first channels: when 3,000 channels started on three 8-core
servers, it refused 686 attempts, though they then used a quarter of the CPU. Now the unmeasured channels enter the
mean with their estimate. On five 4-core servers the same start had 25 and 43 refusals; on servers with two
cores that end up 45% busy, 1,468 against 1,822. Those all get in within seconds, but the error remains.

An earlier bug was found by the unit test: a young server averaged usage over the full window and channels
over the samples that it had, and admitted 2,334 channels where 1,500 fit.

The estimate for a 3 MB source is 14 ms of CPU time, two thirds of the measured 20.9 ms. With TLS it was 19.9 ms, which is 45% of the 44.1 ms
that were measured later, so a burst could be admitted at more than twice what fits. It is now 29.3 ms, again two thirds. Only the time per
byte was raised, because TLS costs by the byte. No flood was run with TLS and real sizes.

## Flood

`broadcast-flood.yaml`, three servers with two cores each, payload scale 0.02:

| | Live channels on one server | Its CPU | Source p99 / max | Missed | Violations |
| --- | --- | --- | --- | --- | --- |
| `limits.utilization: 0` | 1,049 | 65% | 587 / 1,234 ms | 0.64% | 0 |
| Default | 695 | 54% | 328 / 620 ms | 0.25% | 0 |

I expected the unprotected servers to collapse. They did not: the workers ran short, 720p60 was shed, and
batches grow with load. What they lacked was room for a server's failure.

Admission did not prevent a collapse of the network (payload scale 0.18, twelve 4-core servers). All 3,000
channels start within 4 s, the estimate knows no bandwidth unless `limits.write_rate` is set, and write latency
reacts only afterwards. [scaling.md](scaling.md) has what made that collapse worse, and [overload.md](overload.md) what contains it.

## Viewers

A refusal costs about as much CPU time as a playlist, and a closed-loop client asks again at once. So requests
are delayed instead. With 3,000 connections asking a 2-core server for playlists as fast as it answered, the server
stayed at 84% CPU and answered 23,000 a second, and the source p99 was 278 ms (260 ms without them, at another load).

Stalled readers were first bounded only in buffer memory. With 2,000 of them added to such a flood, the cluster's mean save time
rose from 120 to 326 ms for a while. That run was overloaded before they came, so it proves little, but it showed that
each could park megabytes in the kernel, whose TCP memory all connections share. They now get `TCP_NOTSENT_LOWAT`.
Repeated at payload scale 0.08, the run had no violation and a source p99 of 880 ms. I did not find what that tail consists of.
