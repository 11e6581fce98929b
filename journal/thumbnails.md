# Thumbnails

## Problem

A directory page needs a picture of every live channel, at most 10 s old, for under 1% of the workers' CPU time.
At 30,000 channels that is 7,500 pictures a second, which must cost the servers and etcd almost nothing.

## Decisions

Only the chosen options were built, so the others have no measurements.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who makes it | The encode that covers the end of a segment's lowest rendition: one more output of its pipeline. | A job of its own decodes again, for 0.11 core-seconds. That is 1.6% of a ladder. |
| Which frame | The last of every segment, so the age is at most 4 s plus the 5.5 s of a job. A streamed job gives its first. | Every second segment, or a segment's first frame: up to 13.5 s. |
| Who compresses | The worker, from RGBA. Both runners already had raw outputs, and the sandboxed process's bytes are never published. | FFmpeg's MJPEG encoder needs a third kind of output, and a conversion between two YUV matrices. |
| How a worker is asked | A list beside the assignments, from protocol version 4. | Workers of 0.3.1 refuse a capability with another layout. |
| How it is sent | Its own request after the results, without a retry. | In the results' request it would share their forwarding, hedges and deadline. |
| Where it is kept | In the memory of two servers, by rendezvous hashing of the channel, in two zones if possible. | The object store: 15,000 more durable writes a second, and a commit for each reference. The owner's memory: lost with it. |
| What a server checks | Size, dimensions, and that the file is one baseline JPEG image without metadata or trailing bytes. | A full decode of every picture. |
| When it is shed | Before the first rendition of its class, but not at the economy step. | A broadcast's first two segments have one even then, or a cluster that is always short would show none. |

The content is not verified. A wrong picture lasts until the next segment's, and a quarantined worker is refused.
A picture is copied again when a holder changes, and counts as `under_replicated` until then, so it survives a rolling restart. It is lost if both holders fail before that, until the next segment that is not shed.
A source no larger than the lowest rendition had no job, and so no thumbnail. It now gets that rendition at its own size, which needs no second kind of job.

## Measurements

Shared AMD EPYC vCPUs, at a load average of 20 to 30 from other work.

**Workers.** Encodes with and without a thumbnail alternated on one core, on two 1080p60 clips (gameplay; high detail). The difference is the median of 150 pairs
of two-frame encodes. On whole segments it was within the noise of 0.1 to 1 s. `BenchmarkThumbnail` repeats the short encode.

| | FFmpeg program | Resident encoder |
| --- | --- | --- |
| One thumbnail, ms | 8.6; 9.7 | 8.0; 7.4 |
| Share of a segment with the default ladder (5.7 to 7.0 s) | 0.15%; 0.15% | 0.11%; 0.12% |
| Share with only 160p30 (1.2 to 1.8 s) | 0.5%; 0.8% | 0.6%; 0.6% |

The cost is per segment and falls little with the source's size, so it can exceed 1% for a small source with one rendition, or for short segments. The files had 14 to 20 kB.

**Servers.** `BenchmarkWrite` is the CPU time of all servers for 16 kB to two remote holders, with TLS.

| Transport | ms per picture |
| --- | --- |
| HTTP/2 requests | 0.80 to 0.90 |
| Call streams, a minute later | 0.32 to 0.35 |
| The same on a busier machine; then with one copy less in decoding, alternating | 0.54 to 0.65; 0.47 to 0.48 |

That is 1 to 2% of the 25 to 29 ms that a segment with real bytes takes, without the worker's request. At 30,000 channels the holders keep about 1 GB together.
`steady.yaml` at `--scale 0.1 --payload-scale 0.01` with TLS, 45 s, still over HTTP/2 and with 6 kB synthetic pictures, had 11.3, 13.3 and 14.1 ms of server CPU per segment with thumbnails, and 12.7, 13.7 and 12.2 without.
etcd gets about 60 more bytes per broadcast. No run had 30,000 live channels.
