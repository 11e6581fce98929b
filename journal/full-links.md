# Links that are nearly full

## Problem

With 1,000 channels on 48 servers whose links would be 80% full, the cluster collapsed within 10 s and stayed there ([run 3](separate-machines.md)).
It shed everything above 160p30, which needs half of the bytes, and still sent 17.5 MB per segment. Without the limit on the links, the same machines passed with 18.6 MB.

A link that full has a queue of over 150 ms now and then. Late probes made its server slow, and it returned with a weight of 0.05. The servers with a full weight then had 32 channels instead of 21, and became slow in turn.
Each verdict also cost bytes: its viewers read through other servers, its objects were repaired, its jobs began again, and stalled streams went through relays.

## Reproducing it

Virtual time did not show it at first. The simulated network reserved a receiver's queue for the instant at which a packet would leave the sender's, so every peer of a congested server looked congested, and nobody accused anyone.
With that corrected, 20 servers with 21 channels each, `--payload-scale 0.04` and links of 900 Mbit/s before scaling collapsed in the same way. Twelve servers did not, with the earlier model.

Single runs of 52 s, each with one mechanism turned off:

| Turned off | Violations | `capacity_share` | Recovers |
| --- | --- | --- | --- |
| Nothing | 337 | 0.09 | No |
| Relays | 97 | 0.30 | No |
| Workers' and the scheduler's hedges | 301 | 0.08 | No |
| Picture checks | 351 | 0.13 | No |
| Slow verdicts | 47 | 0.44 | No |
| Slow verdicts and weights | 14 | 0.76 | Yes |
| All of these | 1 | 0.99 | No episode |

All rows include an attempt that was then dropped, the first of the next table.

## Options

| Option | Result |
| --- | --- |
| An overloaded server with more than an equal share lowers its weight only to the mean | No gain: 0.03 became 0.14 on 30 servers, and neither recovered. Beside the chosen rule it shed less (0.94 against 0.91), but `missed_share` rose from 0.002 to 0.039. Dropped. |
| Copies follow the effective weights, as shards do | Kept. The raw weights had let a server get 20 times another's copies. Not measured by itself. |
| **A server that sends at least 75% of its neighbors' mean, while most of those see queues, is busy: it is not accused unless it is silent, and keeps its weight** | Chosen: 9 violations and 0.91. With links slightly too small it sheds and recovers. A server with half of the others' link still gives up its work. |
| Pace all large transfers below the link's rate, so that probes and playlists pass them | Not built. It needs the rate. A wrong estimate during a lack of CPU time would halve a survivor's throughput, and a setting is no safe default. It is the next thing to try. |

A queue counts only on probes that are in time, because a fault explains late ones too. So a distant or lossy server in an idle cluster is judged as before.

## Extra traffic

The start and the loss of workers still caused episodes, in which hedges, shorter slices, relays and checks raised 18 MB to 22. With one server in six at 70% of the link, turning off any one or two of those changed nothing beyond the noise, and turning off all gave no violation and 0.94.
So while half of a busy server's probes wait, it hedges copies only after 1 s, forbids workers' hedges, tells its scheduler that it is congested, waits 3 s before it relays, and checks pictures at a quarter of the rate.

| Share of waiting probes | `capacity_share`, two seeds | Violations |
| --- | --- | --- |
| Never; other seeds | 0.88, 0.53 | 9, 11 |
| 0.25 | 0.81, 0.64 | 17, 18 |
| **0.5** | 0.93, 0.84 | 16, 16 |

The share is [now 0.25](link-steps.md). That is weak evidence by itself. On separate machines with links 70% full, it took `capacity_share` from 0.62 to 0.89 and the violations from 120 to 25, but those were single runs on different VMs.

## Repair

After a server's failure all holders repair at once, and each had an allowance of 16 operations plus a tenth of its useful ones. With 21 channels that is a third of its writes.
In virtual time, with 20 servers and one paused at 42 s, these are all runs:

| Allowance while the links are busy | Links full | Violations | `capacity_share` | `missed_share` | Slowest source, s |
| --- | --- | --- | --- | --- | --- |
| 16 plus 10% | 76%; 81% | 1; 13 | 0.66; 0.53 | 0.087; 0.131 | 3.8; 8.1 |
| **1 plus 5%** | 76%, twice; 81% | 0, 0; 12 | 0.85, 0.85; 0.64 | 0.066, 0.057; 0.085 | 3.1, 2.9; 5.2 |
| 1 plus 1% | 76% | 0 | 0.88 | 0.044 | 2.5 |
| 1 plus 5%, and halve the work every 8 s while half of the servers have long queues | 76%; 81% | 0; 5 | 0.14; 0.09 | 0; 0 | 2.0; 2.9 |
| 16 plus 10%, and every sixth server with 60% of the link | 76% | 24 | 0.16 | 0.086 | 7.0 |

At 1%, most copies would expire before their repair. At 5%, 48 servers need about 40 s, by calculation.
Long queues are no signal for shedding: they begin at about 55% of the link, so the ladder never returned. That attempt was not committed.

## Open

At 70%, a mass start or a server's failure still costs late listings, and misses of 10 to 25% for 10 s before the cluster sheds. It then sheds far more than it needs, for 20 s.
In [run 10](separate-machines.md) the two worst episodes began without any fault, when slow machines gave their work to the others. A signal that shows the links' remaining room is still missing.
[Run 13](separate-machines.md#runs-13-to-15), with the later admission, missed less but shed far more, and still listed late.
