# Object store: files, memory, hedging and repair

These choices follow from the failure cases; only the figures were measured (32 vCPU AMD EPYC VM, ext4,
shared with other load). `data-plane.md` has the CPU comparisons.

## Stale records in recycled files

A recycled file is full of valid old records, and uploads can contain bytes that look like records. A
generation number in the file's first page would make that page a single point of failure. Instead, a random
salt in the file's *name* seeds every header checksum. One rename invalidates the old content, and each
header stands alone, so recovery can try every page and a damaged batch hides no other.

A scan costs a full read, so a sealed file gets a summary. Opening 12 GB of 3 MB objects took 56-79 ms, and 3
million 1 kB objects 1.0-1.3 s. A scan is followed by a sync: after a process crash the last batch can be
readable and not yet durable, and repair must not count it.

The first version forgot a file whose removal failed, so a failing disk leaked 64 MiB per attempt. Such files
now return to the spares, and files that were unreadable at the start are retried.

To check the fault test, I removed in turn the batch sync, the directory sync, the sync after a scan, the salt
and the scan's object checksum. It failed each time.

## Memory

Size classes strand memory when the mix of sizes changes, and a plain ring stops at the first buffer that
a slow viewer holds. The ring here skips referenced buffers. A few hundred of them, evenly spread, still
leave no gap for 3 MB, so a quarter of the bound is an overflow area of separate mappings. Those are never
cached, which is what keeps readers away from the half that is reserved for writes.

## Hedging

A fixed hedge delay alone has two faults: every write waits for a paused peer until membership notices, and
under overload every write adds a copy. Marking the late server as suspect cures both. Later writes avoid it,
and when all servers are suspect there is nobody to hedge to, apart from a small budget. Suspicion that ends
on a timer would put the slow server back on the critical path, so only a timely additional copy ends it.

With the preferred peer paused for the last 2,500 of 3,000 writes (30 kB, in-memory disks, the view unchanged),
the slowest write took 108-134 ms, the median about 5 ms, and 63-78 writes hedged, in three runs.

## Repair

The holders stored with a copy are wrong after a hedge, a repair or a return with an old disk. So repair asks
instead of remembering: first the stored holders, then everybody about the few objects left. Puts are
idempotent, so holders need no coordination. A second survey follows after the write timeout, because a write
can be confirmed by a dying peer and become durable locally only after the first survey has listed the objects.

## Benchmarks near the limits

`BenchmarkSegmentSet` failed in some runs on four vCPUs, so release 0.1.0 and commit 9c3a0a6 ran alternately. I suspected the batch sizer, which takes a
descheduled writer for a slow disk, and added a build without it.

| Series | Steal | Failed runs: 0.1.0 | 9c3a0a6 | Without the sizer |
| --- | --- | --- | --- | --- |
| 150 sets/s | 2 to 7 CPU seconds per run | 1 of 5 | 0 of 5 | |
| 7,500 sets/s | 3 to 8 | 0 of 5 | 3 of 5 | |
| 7,500 sets/s, later | 1 to 5 | 1 of 6 | 0 of 6 | 0 of 6 |

The three failures of the second row had 7 s of steal or more, which no run of 0.1.0 met. So the series show no difference, but do not exclude one under that much steal.
Outside them, 2 of 6 runs failed at each rate. Where the errors were kept, they were mostly a full disk queue.

The store's benchmark with 1 kB objects gave 220,000 objects/s, and 229,000 with release 0.1.0. It kept 4,096 writes in flight, and so measured the commit interval of 20 ms.
With 32,768 it gives 657,000 to 810,000.
