# Data plane: where the CPU time of a stored byte goes

Moving bytes is most of a server's cost, so each candidate was switched by itself in a scratch copy and
timed with `BenchmarkSegmentSet`: three replicas in one process, loopback, ext4, every read compared with
what was written. Runs alternated, three each, 3 s long after a 3 s warm-up, pinned to 4 cores of a
32 vCPU AMD EPYC VM that other load shared. Differences under about 10% are noise. The figures include one
copy from memory in place of the upload's socket read, and no viewer or worker traffic.

## Real sizes, 40 sets/s

| Variant | CPU ms per set | Decision |
| --- | --- | --- |
| Direct I/O, huge pages, recycled files (two series) | 11.7, 12.8, 12.1; 12.3, 13.4, 12.0 | Kept |
| Buffered writes | 16.7, 16.4, 17.5 | Direct I/O gains 4.7 ms, the one large effect |
| No `MADV_HUGEPAGE` | 12.3, 13.6, 13.3 | About 0.9 ms, near the noise; kept because it is one line |
| New files only | 14.2, 13.1, 13.9 | Recycling gains about 1 ms |
| New files only, without `fallocate` | 12.4, 13.1, 13.5 | No CPU gain from `fallocate`; kept because a full disk then shows before a write |
| `SO_RCVLOWAT` of 1 MiB on peer streams | 12.4, 13.0, 12.0 | No gain; dropped |
| 4 MiB socket buffers | 12.2, 12.0, 12.1 | No gain; dropped |

I expected `SO_RCVLOWAT` to save wakeups. Loopback delivers large bursts anyway, so it deserves another
trial on a real network card. In the profile, system calls are 48% of the time, `memmove` 27% (mostly the
stand-in for the upload) and both hashes together 3.5%. What remains is the kernel's socket copies.

## Replicating while receiving

A separate program sent 3 MB objects through client, first and second server on loopback, without disks.

| First server | CPU ms per object | Median latency, ms |
| --- | --- | --- |
| Hashes and forwards each read of up to 256 KiB | 5.01, 5.25, 5.20 | 2.95, 3.82, 4.34 |
| Receives all, hashes, forwards with one write | 4.82, 4.74, 4.65 | 3.66, 3.43, 3.78 |

Streaming cost 9% more CPU and gained no latency here. On a 10 Gbit/s link it could hide at most the 2.4 ms
that 3 MB take. Store-and-forward also means that an invalid body never leaves the first server, that a
slow client cannot be mistaken for a slow peer, and that writes can share a stream. It won.

## Objects at 1% of the size, 750 sets/s

| Variant | CPU ms per set | Median write latency, ms |
| --- | --- | --- |
| Commit as soon as the disk is free | 2.23, 2.17, 1.72 | 1.4-2.7 |
| Commits at least 5 ms apart (kept) | 0.96, 1.03, 1.15 | 5.0-5.5 |
| 15 ms apart | 1.55, 1.38, 1.43 | 11-13 |
| 5 ms, and streams wait 3 ms to batch small frames | 1.15, 1.54, 1.04 | 6.2-6.6 |
| 5 ms, and `O_DSYNC` instead of `fdatasync` | 1.17, 1.39, 0.85 | 4.5-5.9 |

The interval halves the cost, since it also batches acknowledgements. I did not find out why 15 ms was
worse than 5 ms. At ten times this rate a set costs 0.38-0.43 ms on 8 cores, so the cost at low rates is
mostly per wakeup, not per object.

## Chosen without a comparison

Peers use a few pipelined streams, upgraded from HTTP/1.1, instead of one request per object. With one
connection per outstanding write, a peer that pauses for 130 ms at 25,000 writes/s would attract thousands of
new TLS connections just when the cluster is in trouble.
