# Runs on separate machines

## Questions

One machine of 32 cores carries the peak's counts with 1% of the bytes, and 200 channels with all of them. It cannot answer these:

1. Where does the time go in the main job at full size: 3,000 channels and 5,000 workers with all bytes, through the loss of 800 workers and of a server? It is tried with 1,000 channels first.
2. Do 30,000 channels and 50,000 workers keep the promises through the loss of 16% of the workers and then of one of three zones, and does a segment cost at most 1.2 times the peak's CPU time?
   The peak's counts run first on three such servers, as the baseline and to try the scripts.
3. Do runs 7 to 9 pass once the load machines are chosen, and repair yields to busy links? In virtual time, two of nine servers that stop for half of the time, in pauses of 60 to 150 ms on average, cause no violation.
   So the load machines remain the likely cause of run 7's. Run 8's episode after the server's pause does repeat in virtual time, and [repair causes most of it](full-links.md#repair).

## Runs

All ran once, with TLS and timer workers, on AMD EPYC VMs of families 25 and 26 that a user-space tunnel joins. The hypervisor withheld up to 62% of a server's time. No machine was chosen or left out. They took 282 core-hours.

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

Runs with all bytes lasted 160 to 170 s, lost 16% of the workers at 70 s and had a server paused for good at 125 s. Every violation was a late listing or an object that could not be fetched in time; none was a wrong answer. Run 6 left no report.
Runs 6 and 7 had a tenth of the channels in low latency, and three zones. **Neither question has a valid answer yet.**

- **Run 1.** The survivors had no CPU time to spare, and a quarter of it went to TLS handshakes. Release 0.3.1 did worse on the same machines, unlike [on one machine](overload-runs.md).
- **Run 6.** 50,000 workers opened their data connections at once, on 50 load machines of 4 vCPUs. Their heartbeats became late, and each then began a handshake per second: the join timeout doubled only after all 72 servers. That took 44% of the load machines' CPU time and 32% of the servers'. The timeout now doubles after four.
- **Run 7** had 64 load machines of 5 vCPUs. It had 1,011 violations by 120 s, and none in the next minute. A segment took 14.3 ms of server CPU time, and 105,000 copies were written a second. No run of the peak with low latency exists on these machines, so the ratio is unknown.
  - Only 16 of the zone's 24 servers and its etcd member were paused at 170 s: the other declarations timed out, since each asks every load process to fetch the status. The takeover took 4 s.
  - One load machine then lost 78% of its time, and retransmitted 13% of its packets. That may explain the late sources; the report with their channels was not kept.
- **Run 9** is the basis of [the time budget](time-budget.md).

## For the next run

- Start a fifth more load machines than needed, load them all for half a minute, and leave out those with over 15% of steal. One starved load machine fails a run.
- Give ten times the counts 320 vCPUs of load machines, and start the channels over half a minute, as `scenarios/design-target.yaml` does.
- Declare a zone's servers one after another, well before the fault.
