# The servers' resources under churn

`benchmarks/endurance/run.sh` runs a scenario on three servers with TLS, and prints each one's CPU time, memory, goroutines, descriptors and disk use every minute. The data was on tmpfs.

## A search for leaks

`churn.yaml` at `--scale 0.15`, with lifetimes of one minute, replaced about 6,000 channels and 10,000 workers in 14 minutes. The servers and the load tool shared three cores, which was too few.
**The run failed and is invalid:** 22,585 violations, and timers up to 4.6 s late. All were of lateness, except three of the shed order and [seven parts that got 404](bugs/last-parts-vanish-early.md).
Between minutes 5 and 13, no allocation site outside etcd's buffers grew by over 4 MB, and the live heap fell from 122 to 116 MB.

## Thirty minutes at peak counts

`churn.yaml` on af858039, with 1% of the bytes and no admission limit: 3,000 channels, 5,000 workers and 1.3 million segments. The three servers shared eight vCPUs, the load tool had eleven, and other tests ran on the rest.
The figures are sums over the servers, in minutes 3 to 28.

| Minutes | Cores | Resident memory, MiB | Disk, MiB | Goroutines |
| --- | --- | --- | --- | --- |
| 3 to 10 | 6.9 to 7.9 | 7,377 to 8,873 | 9,337 to 11,297 | 53,754 to 76,753 |
| 11 to 20 | 6.9 to 7.4 | 7,737 to 10,682 | 10,994 to 11,817 | 70,636 to 78,005 |
| 21 to 28 | 7.1 to 7.6 | 8,239 to 10,666 | 10,640 to 11,915 | 58,783 to 76,432 |

Memory and CPU time are level, and disk use from minute 13 on. The first server's live heap was 90 MB smaller in minute 28 than in minute 10. The CPU time was near its ceiling, which would hide a small growth.

**The run is valid, and failed:** 11,101 violations, stalls, and a `capacity_share` of 0.82. The servers used 86 to 98% of their cores, far above what admission allows, and one counted as slow 17 times.
All violations were of lateness, except eight of the shed order and one part that got 404 after 22.5 s, before 760868bb made parts stay longer. They came in a few bursts, which were not traced one by one.

## Eight minutes with enough cores

The same with `--duration 8m`, 16 vCPUs for the servers and 16 for the load tool, alternately with release 0.4.0 on a VM without other work. Each run had 339,000 source segments.
**All six are valid and passed,** with no violation, stall or gap in 160p30, and a `capacity_share` of 1.00. The figures are sums over the servers, in minutes 3 to 7.

| Commit | Cores | Resident memory, MiB | Disk, MiB | Slowest source, s | The vCPUs' wait for the host, s |
| --- | --- | --- | --- | --- | --- |
| e2371330 | 5.7 to 6.1 | 5,615 to 5,774 | 10,997 to 11,061 | 0.34 | 8 |
| 4324bb6e | 4.9 to 5.1 | 6,132 to 6,342 | 11,462 to 11,577 | 0.52 | 4 |
| e2371330 | 8.6 to 9.0 | 5,791 to 6,000 | 11,058 to 11,171 | 1.25 | 1,948 |
| 4324bb6e | 7.1 to 7.9 | 6,191 to 6,522 | 11,511 to 11,572 | 1.30 | 1,225 |
| e2371330 | 7.7 to 9.1 | 5,714 to 5,936 | 11,052 to 11,164 | 1.34 | 841 |
| 4324bb6e | 7.0 to 7.5 | 6,283 to 6,536 | 11,510 to 11,589 | 0.78 | 543 |

So the load needs up to 7.9 vCPUs on a busy host, which explains the failure on eight. Resident memory still rose by 3 to 5% in these five minutes, in both releases.
The new code has a tenth more memory, and 69,000 goroutines instead of 45,000. **No run of thirty minutes had enough cores.**
