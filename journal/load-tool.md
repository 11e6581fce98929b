# The load tool's processes, clocks and observers

All figures are single runs on a 32 vCPU AMD EPYC VM that was shared with other load, with three
local servers. "Steady" is `steady.yaml` at full counts with `--payload-scale 0.01`, cut to 50 or 60 s.

## Splitting a run

A one-slot worker holds up to three sockets, and a silently dead one keeps them. With 5,000 workers
and 3,000 publishers, the worst case passes the limit of 20,000 descriptors, so even the everyday
run needs two processes. (One of the two held 9,243 in mid-run.) The split is therefore the only
code path: a small run has one child process.

- **A common wall-clock start, and result files merged afterwards.** Not built. `ingest_server` and
  `job_server` need the counts of all parts while the run proceeds, every part must record a fault
  before it happens, and wrong clocks are among the faults to test.
- **A coordinator that calls the parts** (chosen). The clocks start on one message.

A worker mostly encodes for channels of other parts. The checker can keep those records and join
them at the end, but its memory then grows with the run, or it samples channels. Instead each
record goes to its channel's part at the next exchange, every 250 ms. Every result is checked
against its playlist entry, with nothing kept for the end.

## Zombies

Holding a paused worker's sockets is not enough. The worker reconnects and reports its jobs, so a
server can cancel them before the encode ends, and no late result is sent. So an encode that a
pause of 8 s or more interrupts ends just before the pause does. The result is past every deadline,
so this adds no capacity. All workers salt their bytes, not only zombies, so that an overwrite by a
hedged attempt shows too.

## Noticing a paused server

A blocked reload looks the same on a paused server and on an idle playlist. One `/readyz` probe per
server moves the blocked requests. The first version abandoned a server's requests after every
probe timeout. In a run on a saturated machine, 272 objects then had only failed fetches for over
8 s. Cancelling an HTTP/1.1 request closes its connection, so the likely cause was the tool
redialling and retrying into the overload. A probe timeout now counts only if the server has
answered nothing else for 300 ms. The gain of that change was not measured.

## Cost

| Run | Tool | Latest timer | Outcome |
| --- | --- | --- | --- |
| `smoke.yaml`, with the servers on the same 2 cores | 0.14 cores, 185 MB | 59 ms | valid, no violation |
| Steady, 21 to 48% of the machine idle | 6.3 cores, 2.2 GB | 134 ms | valid, no violation |
| Steady, load average up to 103 | 4.1 cores, 2.4 GB | 2,350 ms | invalid |
| Steady with 4 threads per part, 17% idle | 4.0 cores, 3.0 GB | 1,939 ms | invalid |

In a profile of the valid steady run, 27% of a part was the Go scheduler, 20% garbage collection,
and 33% system calls (these overlap). That suggested fewer threads per part, but other load spoiled
the comparison, so the limit was not kept.

Both invalid runs reported thousands of late listings. Without the check on timer lateness they
would have passed for server bugs.
