# Runs on separate machines

## Questions

One machine of 32 cores carries the peak's counts with 1% of the bytes, and 200 channels with all of them. It cannot answer these:

1. Where does the time go in the main job at full size: 3,000 channels and 5,000 workers with all bytes, through the loss of 800 workers and of a server? It is tried with 1,000 channels first.
2. Do 30,000 channels and 50,000 workers keep the promises through the loss of 16% of the workers and then of one of three zones, and does a segment cost at most 1.2 times the peak's CPU time?
   The peak's counts run first on three such servers, as the baseline and to try the scripts.
3. Do runs 7 to 9 pass once the load machines are chosen, and repair yields to busy links? In virtual time, two of nine servers that stop for half of the time, in pauses of 60 to 150 ms on average, cause no violation.
   So the load machines remain the likely cause of run 7's. Run 8's episode after the server's pause does repeat in virtual time, and [repair causes most of it](full-links.md#repair).
4. With [the order of essential work](essential-first.md), do 1,000 channels with all bytes on 48 servers whose links are 70% full pass the loss of 16% of the workers and then of a server?
   Starved survivors pass on one machine, and such links in virtual time. One machine cannot send their 4.6 GB/s through TLS, and virtual time has no real TCP.
5. Does the peak then pass with all bytes, on 144 servers without a limit on the links? It runs only if question 4 leaves no fault of the product that would recur in it.

## Runs

All ran once, with TLS and timer workers, on AMD EPYC VMs of families 25 and 26 that a user-space tunnel joins. The hypervisor withheld up to 64% of a server's time. Machines were chosen only in runs 10, 11 and 13 to 15. Runs 1 to 12 took 396 core-hours, and the last three 256.

| Run | Commit | Load | Servers × vCPUs | Verdict | Violations | `capacity_share` | `missed_share` | Slowest source, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | a43173c7 | The peak's counts; a wipe and a pause | 3 × 8 | Stalls; invalid | 0 | 0.945 | 0.034 | 4.0 |
| 2 | 5d09251 | The same, on the same machines | 3 × 8 | Stalls | 65 | 0.607 | 0.127 | 5.1 |
| 3 | a43173c7 | 1,000 channels, all bytes, links 80% full | 48 × 3 | [Collapse](full-links.md); stopped at 72 s | 686 | 0.018 | 0.005 | 10.7 |
| 4 | a43173c7 | The same without a limit on the links | 48 × 3 | **Passed** | 0 | 0.969 | 0.0005 | 4.7 |
| 5 | Before eea852e1 | Links 70% full | 48 × 3 | Stalls | 120 | 0.620 | 0.059 | 4.5 |
| 6 | Before eea852e1 | Ten times the counts, all starting within 4 s | 72 × 6 | The load tool saturated; stopped at 88 s | Over 300,000 | | | |
| 7 | Before fa5b0357 | The same, starting over 34 s | 72 × 6 | Stalls; invalid; stopped at 210 s | 9,024 | 0.945 | 0.008 | 21.6 |
| 8 | Before e32e17a6 | As run 5 | 48 × 3 | Late listings, no stall | 25 | 0.890 | 0.027 | 5.2 |
| 9 | e32e17a6 | **3,000 channels, all bytes**, no limit on the links | 144 × 3 | Stalls; invalid | 3,594 | 0.928 | 0.002 | 31.3 |
| 10 | Before d089da7c | As run 5 | 48 × 3 | Late listings and stalls | 23 | 0.851 | 0.068 | 4.9 |
| 11 | d089da7c | As run 7 | 72 × 6 | Stalls; invalid; stopped at 99 s | 403,228 | 0.832 | 0.099 | 41.5 |
| 12 | d089da7c | A tenth of run 11, beside it | 7 × 6 | Ended with run 11, without a report | 0 in 54,446 segments | | | |
| 13 | 86102dec | As run 5 | 48 × 3 | Late listings and a stall; valid | 33 | 0.371 | 0.019 | 5.7 |
| 14 | 86102dec | The same without a limit on the links, on the same machines | 48 × 3 | Late listings and stalls; valid | 7 | 0.963 | 0.0004 | 4.3 |
| 15 | 86102dec | As run 9 | 144 × 3 | Late listings and stalls; invalid for two refused starts | 195 | 0.885 | 0.0005 | 6.5 |

Runs with all bytes lasted 160 to 170 s, lost 16% of the workers at 70 s and had a server paused for good at 125 s. Outside run 11, every violation was a late listing or an object that could not be fetched in time. Run 6 left no report.
Runs 6, 7, 11 and 12 had a tenth of the channels in low latency, and three zones. **Questions 1 to 3 have no valid answer yet, and the answer to 4 and 5 is [no](#runs-13-to-15).**

- **Run 1.** The survivors had no CPU time to spare, and a quarter of it went to TLS handshakes. Release 0.3.1 did worse on the same machines, unlike [on one machine](overload-runs.md).
- **Run 6.** 50,000 workers opened their data connections at once, on 50 load machines of 4 vCPUs. Their heartbeats became late, and each then began a handshake per second: the join timeout doubled only after all 72 servers. That took 44% of the load machines' CPU time and 32% of the servers'. The timeout now doubles after four.
- **Run 7** had 64 load machines of 5 vCPUs. It had 1,011 violations by 120 s, and none in the next minute. A segment took 14.3 ms of server CPU time, and 105,000 copies were written a second.
  - Only 16 of the zone's 24 servers and its etcd member were paused at 170 s: the other declarations timed out, since each asks every load process to fetch the status. The takeover took 4 s.
  - One load machine then lost 78% of its time, and retransmitted 13% of its packets. That may explain the late sources; the report with their channels was not kept.
- **Run 9** is the basis of [the time budget](time-budget.md).
- **Run 10.** The hypervisor withheld 19% of the servers' time, against 12% in run 8, and 15 to 55% of each etcd member's. Only one violation came after the server's pause, against 17 in run 8.
  The 26 load machines were the best of 35, with at most 12% of steal in a test of 20 s. During the run one lost 45%.
- **Run 11** had 56 load machines of 5 vCPUs, the best of 84; 31 had over 20% of steal. Nine load processes fell behind, by up to 6.1 s. Two thirds of the violations were [the checker's own](bugs/checker-settles-without-worker-events.md).
  - The rest were late or unreadable entries, and not all are the load machines': a commit took 216 ms against 29 ms in run 12, while etcd's first leader lost 32% of its time, and parts were late from the fifth second on. The zone's loss was not reached.
  - From 35 to 80 s, a segment took 18.4 ms of server CPU time, against 16.1 ms in run 12: **1.14 times**, in a run that failed.

## Runs 13 to 15

Full links had passed only in virtual time, and not with real processes on one machine. Run 14 is the control that decided whether to run the peak.
Runs 13 and 14 used `real-bytes.yaml`, and run 15 the peak's counts at a load of 0.9, all with `--viewer-sample 0.0025` and three machines for etcd. All channels started within 4 s. The paused server had 22 to 28 channels.
The machines were the best in a CPU test of 12 s: 48 of 56 and 144 of 152 servers, and 36 of 42 and 88 of 100 others. That test did not predict the steal a few minutes later.

| | Run 13 | Run 14 | Run 15 |
| --- | --- | --- | --- |
| Link of a server | 1,100 Mbit/s | No limit | No limit |
| Load processes × vCPUs | 32 × 4 | 32 × 4 | 84 × 8 |
| Their steal: median, 90%, most | 15, 35, 42% | 15, 26, 52% | 9, 22, 39% |
| Their latest timer | 118 ms | 157 ms | 123 ms |
| Servers' steal: median, 90%, most | 15, 37, 43% | 11, 25, 56% | 7, 21, 40% |
| etcd's steal, most | 14% | 8% | 18% |
| Server CPU time; sent, per segment | 67 ms; 15.2 MB | 68 ms; 18.6 MB | 75 ms; 18.7 MB |
| Seconds in which the servers limited the work | 119 | 18 | 28 |

### Violations

The steal is that of the load machine that observed the channel, in the 10 s around the event. The lag is that of a timer in another process on that machine.
A report lists 20 violations of each kind; run 15's counts come from the times at which the checker found them.

| Run | Seconds | What | Load machines: steal; lag | Cause |
| --- | --- | --- | --- | --- |
| 13 | 9 to 13 | 6 `result_delayed`, 5 `append_late`, 1 `entry_late` | Nine: 0 to 46%; 25 ms | The start filled the links: 20 servers sent over 90% of theirs. |
| 13 | 35 | 1 `result_delayed` | One: 60%; 88 ms | Probably that machine |
| 13 | 88 to 113 | 11 `result_delayed`, 9 `append_late`, 1 stall | Thirteen: 0 to 24%; 13 ms | Slow servers gave their work to full links. Up to 13 had a weight below 0.5. |
| 14 | 14 | 1 `append_late` | One: 44%; 23 ms | Probably that machine |
| 14 | 15 to 26 | 4 `result_delayed`, 2 `append_late`, all 5 stalls | One: 63 to 66%; 178 ms | That machine |
| 15 | 6 to 23 | About 124 late listings, 3 stalls | Many: 0 to 48%; 23 ms | The start saturated the servers' cores. |
| 15 | From 43 | About 65, of which 40 `object_unread`; 5 stalls | All 21 listed ones and the stalls on one: 62 to 65%; 64 ms | That machine |
| 15 | From 133 | About 6; 3 stalls | The listed one and the stalls on one: 28 to 39%; 14 ms | Not traced. They follow the server's pause, and that machine played the most watched channel. |

- **Run 13 failed in the product.** Each violation was a blocking reload that was answered late, by 21 different servers. The mean need is 71% of a link, but in run 14 a tenth of the servers sent over 92% of that rate, because machines with steal had given their work away.
  A link has no priorities, so the playlists probably waited behind segments. No violation followed the server's pause, but the cluster had shed nearly everything before it.
- **It also shed far too much:** 0.37, against 0.85 in run 10 on other machines. Three times it went down to the lowest rendition, and once more to a fifth of the pixels, although no server reported that half of them were saturated.
  [Single saturations add up](bugs/brief-saturations-shed-the-whole-cluster.md), which a unit test repeats. The late listings have not been repeated on one machine.
- **Run 14** had no violation or stall through either loss.
- **Run 15's start failed on the servers.** From 4 to 10 s they were idle for 9 to 15% of their time. Sparecast took a third, against 13% later, and the tunnel and the hypervisor the rest. No profile was taken.
  A commit took 280 ms against 15 ms later, while one etcd member lost 50 to 63% of its time. The cluster then kept only the lowest rendition until 28 s, although it was half idle from 12 s on.
  The loss of 800 workers caused no listed violation or stall. From 35 s on, the published pixels were 0.96 of the capacity or the demand, whichever was less.

### Where the time goes

Milliseconds: median, 90%, 99% and last. [The time budget](time-budget.md#one-segment) counts the peak's limits. Run 13's encodes are short because most were of low renditions.

| Phase | Limit | Run 13 | Run 14 | Run 15 |
| --- | --- | --- | --- | --- |
| Save | 37 | 360; 781; 1,486; 3,335 | 187; 384; 905; 3,370 | 186; 437; 1,596; 4,858 |
| Queue | 0 | 0; 568; 1,812; 4,472 | 9; 718; 1,598; 4,595 | 304; 956; 1,540; 4,142 |
| Fetch | 9 | 96; 439; 1,568; 6,100 | 35; 129; 612; 7,915 | 31; 137; 922; 11,196 |
| Encode | 2,200 | 1,185; 2,875; 4,106; 5,107 | 2,245; 3,084; 3,737; 5,881 | 2,292; 3,098; 3,693; 5,086 |
| Result | 18 | 178; 538; 1,331; 5,236 | 74; 218; 566; 4,565 | 64; 208; 746; 5,495 |
| **Sum of the medians** | **2,264** | 1,819 | 2,550 | **2,877**, or 1.27 times the limit |
| To the rendition's listing | 2,227 | 3,866; 4,563; 5,238; 8,465 | 3,813; 4,114; 4,812; 6,678 | 4,059; 4,401; 5,021; 9,539 |
| Median save of half of the servers, 90% and the last | | 364; 432; 584 | 188; 304; 410 | 187; 239; 642 |

From `/proc`, in seconds 24 to 120. Each cell has the first 90% of the servers by their median save, and then the last 10%.

| Share of the vCPUs | Run 13 | Run 14 | Run 15 |
| --- | --- | --- | --- |
| Sparecast | 12; 13% | 12; 9% | 13; 13% |
| The tunnel, the kernel's network and the sampling | 25; 21% | 26; 13% | 33; 25% |
| Withheld by the hypervisor | 16; 29% | 11; 37% | 7; 26% |
| Idle, waiting for requests or a link | 47; 37% | 51; 41% | 47; 36% |
| Disk busy | 5; 7% | 5; 4% | 3; 4% |
| Sent, MB/s | 86; 69 | 103; 21 | 100; 56 |

The last servers were the machines with the most steal, and had already given work away.

## For the next run

- Repeat run 13 only after a change to the links' priorities and to the sum of single saturations. Profile a server during the peak's first 10 s.
- Eight vCPUs instead of four did not protect a load machine: one of 84 still lost 65% of its time for 20 s.
- Steal moves between machines within minutes, so choosing the load machines did not make a run valid. One starved load machine of 56 fails it. It needs hosts that are not oversubscribed, for etcd too.
- Give ten times the counts 320 vCPUs of load machines, and start the channels over half a minute, as `scenarios/design-target.yaml` does.
- Declare all of a zone's servers in one request.
