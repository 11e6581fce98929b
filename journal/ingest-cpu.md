# CPU cost of ingest

**Problem.** A channel sends 750 KB/s, and every byte passes through the demuxer or the muxer.

All runs are from a 32 vCPU AMD EPYC VM whose load average was between 60 and 290 from other work,
so only adjacent runs compare, and the absolute values are pessimistic.

## Own packet code or the library

`go test ./internal/mpegts -bench .`, one 3 MB segment, three runs, in MB/s:

| Operation | Runs |
| --- | --- |
| mediacommon's reader, which also splits NAL units | 87, 60, 88 |
| `Demux`, which copies all frames into new memory (workers only) | 814, 893, 790 |
| `Probe`, which keeps 512 bytes per frame | 5606, 5172, 6632 |
| `Mux` into a reused buffer | 5557, 5573, 6275 |

The RTMP chunk reader is the project's own too. That choice came from reading gortmplib, not from a
measurement: it allocates per chunk, and accepts 10 MB per chunk stream before authentication. Its
handshake and AMF0 code are used.

## Streams in real time

A separate process sent 100 streams of 6 Mbit/s at 60 fps over loopback. The server had 4 threads and
discarded the segments. The figure is its user plus system CPU over 8 s, in ms per MB.

The first RTMP profile had 51% in system calls and futexes, 13% in memory copies and 3% in the muxer
itself: the cost is waking up for each frame. `batchingReader` therefore pauses after a read that had
to wait. The first three pairs alternated; the fourth ran side by side, with the profiler on.

| | Without batching | With batching |
| --- | --- | --- |
| RTMP | 2.08, 3.68, 6.24, 4.37 | 1.94, 3.64, 4.95, 3.50 |
| MPEG-TS over HTTP | 3.36, 4.74, 6.77, 5.04 | 2.59, 4.19, 5.53, 4.14 |

It gains 1 to 23%, far less than the guess of a factor of three. A batch is 48 KB, so a stream still
wakes about 30 times a second, and on this machine the sender was often late and batched by itself.
Larger batches were not tried, because they can throttle a sender whose window has not grown. System
calls are still a third of the profile, and copies 10 to 15%. Repeat this on an idle machine before
removing a copy.

SRT cost 24.5 and 32.7 ms per MB with 20 streams. A profile (with a latency of 1 s) showed a system
call per packet and gosrt's scans of its packet list every 10 ms. In a third run only 2 of the 20
streams were still connected at the end, for a reason that was not found. Nothing was done about
either; the cost needs a receiver with `recvmmsg` and a ring buffer.

`batchingReader` was later replaced by `socket.BatchReads` (`server-cpu.md`).

The program behind these runs was not kept. `BenchmarkStreams` replaces it, with FFmpeg as the sender, and `docs/broadcasting.md` has its figures.

## The cost in release 0.3.0

Receiving and cutting a 6 Mbit/s stream costs 2.1 to 2.9 CPU ms per MB over RTMP or MPEG-TS and 27 to 43 over SRT, with 4 to 6 MB of heap
(two runs on a busy AMD EPYC VM; `go test ./internal/ingest -run '^$' -bench Streams -benchtime 4x`). So SRT suits tens of streams per core, not hundreds.
