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

All ran once, with TLS and timer workers, on AMD EPYC VMs of families 25 and 26 that a user-space tunnel joins. The hypervisor withheld up to 64% of a server's time. Only the load machines of runs 10 and 11 were chosen. The runs took 396 core-hours.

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

Runs with all bytes lasted 160 to 170 s, lost 16% of the workers at 70 s and had a server paused for good at 125 s. Outside run 11, every violation was a late listing or an object that could not be fetched in time. Run 6 left no report.
Runs 6, 7, 11 and 12 had a tenth of the channels in low latency, and three zones. **Neither question has a valid answer yet.**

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

## For the next run

- Steal moves between machines within minutes, so choosing the load machines did not make a run valid. One starved load machine of 56 fails it. It needs hosts that are not oversubscribed, for etcd too.
- Give ten times the counts 320 vCPUs of load machines, and start the channels over half a minute, as `scenarios/design-target.yaml` does.
- Declare all of a zone's servers in one request.
