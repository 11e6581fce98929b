# Recordings, clips and evidence

## Problem

A window has at most 128 entries and lives in etcd, and its objects expire after two minutes. A recording must have every saved segment once
through any one failure, survive an outage of S3, and never delay the live path or hold its floor.

## Decision

**The shard's log decides, and uploads are only repeatable side effects.** A recording starts and stops in the commit of a source.
Its complete segments wait in the committed state, as the names that the live playlist lists. The owner copies each to `CHANNEL/ID/SEQUENCE-TRACK.ts`,
whose bytes follow from the log, so a paused former owner can only write the same file again. Every 30 s it writes an index page, named by its checksum,
and adds a record of about 40 bytes to the shard's next commit. That record is fenced like any other, and a split carries the state in its snapshot.
The catalog in etcd is written twice per recording. `recording.ready` is in the commit that removes the recording from the log, after the catalog has it as ready.

## Options

Only the rows with figures were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where is the progress? | In the log | In S3 with conditional writes: not every server has them, and an outage would stop decisions. In the catalog: a second fence, and a write to every server per page. |
| Files per segment | One per rendition | One bundle has a fifth of the requests, but offsets that a former owner with another outcome could invalidate. |
| Index | Pages of an hour, written again as they grow. A successor starts a new one, so it never reads. | A page per commit needs 1,350 reads for 12 hours. One cumulative page needs a read at a takeover, which an outage prevents. |
| The rewindable playlist | Pages, then the waiting segments that the log has as stored. That takes a record of about 25 bytes per segment, and no key. | Listing before the upload was built first, and [changed entries](bugs/full-spool-changes-listed-entries.md). A position in the owner's memory cannot be recovered during an outage. A reserve for listed segments has no bound. |
| Checksums | A header in each file, with one per 128 KiB | In the index, they would need the log too, and a repeated attempt at evidence may write another MP4 file. A trailer needs a second request. One per file cannot verify a range, or a response before it is sent. |
| Spool | Files on two hosts, by rendezvous hashing, with the archive's keys. Each holder uploads and repairs its own. | A second `replica` expires by floors, and needs an index of its references. |
| Clips | Copies, with an MP4 file built once | References are free, but end with their recording, and need a second mechanism for channels without one. |
| History for clips and bans | In the owner's memory; a successor has what its replay shows, at least the window | In snapshots it would add half to them for every channel. |
| Lifting a ban | Only the banned broadcast stays hidden | All for good punishes a mistaken ban; none contradicts the live rule. |
| Time for purges | The medians of neighbors' clocks | The controller's own: one wrong clock would delete everything. |
| `file://` on several hosts | Refused without `?shared=true`; the root is then never created | Trusting it scatters single copies over the hosts. |

## Measurements

Three servers with TLS, the load tool and SeaweedFS 4.18 shared three cores of an AMD EPYC VM that other work also used, so the figures are noisy.

| What | Result |
| --- | --- |
| Server CPU per segment without recording, 60 channels of real bytes, alternating with the next row | 46.5, 55.0, 47.6 ms |
| The same to S3 over TLS | 105.2 (SeaweedFS fell behind, so the spool was used), 66.2 (the cores were starved; 10 violations), 52.8 ms |
| Again, with a minimal HTTPS server in place of SeaweedFS: without; with | 45.3, 44.7, 56.3; 48.4, 49.7 ms, or 7 and 11% more. The third run failed: the machine's disk stalled before the first upload. |
| 40 channels: without; S3; directory | 63.2, 65.1; 70.4; 76.0 ms |
| The upload's share in a profile | 12%: AES-GCM 2.6, kernel 2.6, copies 1.2, CRC-32C 1.4, the library 1.6. No segment was read from a peer. |
| S3 paused for 40 of 90 s, 40 channels | No gap, sources within 0.6 s, 105 ms per segment |
| `scenarios/recording.yaml`, 300 channels, payloads scaled to 0.005: without; with | 15.7; 15.2 ms and no violation. Another run with recording, while compilers used the cores, had late listings, and complete recordings. |
| Playlist of 12 hours (519 kB) from a directory: first; later | 14; 8 ms |
| A page of 100 or 1,000 among 100,000 recordings | 4 to 9 ms; once 95 ms, just after the restore |
| Backup; restore of 30,000 channels and 100,000 recordings; a server's start with them | 0.5; 14; 2 s |
| Clip of 30; 60; 120 s of 6 Mbit/s with renditions, on S3 | 0.7; 1.0; 1.7 to 2.5 s |
| Clip of 120 s (280 MB written) on two shared cores: SeaweedFS; an HTTPS server that keeps files in memory | 2.1 to 3.5 s, with 3.5 core-seconds in SeaweedFS and 0.7 in the server; 0.5 to 1.4 s |
| From an RTMP publisher's end to `ready` | 4.6 s |
| Checksums of 3 MB in the CPU's cache (`BenchmarkChecksums`): write; read with its copies | 0.04; 0.21 ms |
| Replay of ten segments of an unrecorded channel at a takeover (`BenchmarkReplay`) | 58 µs without the history, 100 to 140 µs with it |

The upload adds 3 to 7 ms. At full counts, where a segment costs 34 ms, that would be 10 to 20%; 300 channels of real bytes were not run.

The budget of a quarter rules out the library's default of SHA-256 or MD5 over every byte. A CRC-32C is signed instead. SeaweedFS 4.18 accepts a wrong one,
so over plain HTTP only TCP protects its uploads. Every file is [verified when it is read](bugs/archived-media-without-checksum.md).

## What failed

- Joining TLS records into writes of 128 KiB, as the servers' own streams do: 7.1% of the CPU time before, 7.0% after. Reverted.
- `O_DIRECT` for the directory: 16% before, 17% after. Most of it was ext4 looking for a free inode. Reverted.
- Bugs: [a young spooled file](bugs/young-spooled-file.md), [clips after a deletion](bugs/clip-after-deleted-recording.md), [sound in MP4 files](bugs/mp4-loses-sound.md).
