# The baseline

The baseline is commit 5ad7c24: the first version that ran the main job end to end, before any tuning on real servers.
Later versions are measured against it.

## Figures

One run each of `scenarios/steady.yaml` (4 minutes, seed 1), on AMD EPYC virtual machines with 8 cores and 32 GB. Encode time is a timer.

| | Full counts | Real-size payloads |
| --- | --- | --- |
| Flags | `--payload-scale 0.01 --viewer-sample 0.002` | `--scale 0.02 --retention 60s` (viewer sample 0.0133) |
| Machines | 3 servers and 3 load machines, 3 ms apart | Everything on one |
| Violations; source segments checked | 0; 180,000 | 0; 3,600 |
| Jobs/s; storage writes/s | 3,000; 7,516 | 60; 150 |
| `capacity_share`; `missed_share` | 1.0000; 0.00006 | 0.9995; 0.00016 |
| `source_publish_ms_p99`; `_max` | 291; 695 | 90; 137 |
| `append_interval_ms_max`; `stall_seconds` | 7,664; 0 | 7,550; 0 |
| 720p60 `publish_ms_p99` | 4,477 | 5,300 |
| `server_cpu_ms_per_segment`, viewers included | 11.2 | 122.9 |
| `server_rss_mb_max` | 1,683 | 886 |

## What it did not do yet

- **Cost.** At 15 segments/s, a profile showed a quarter of the server's time in context switches and wake-ups, more than in copying bytes.
- **Small real pools.** With one 1080p60 RTMP channel, five FFmpeg workers and a busy host, the source and three renditions played for two minutes without a missing frame through a worker kill,
  but 720p60 was shed at the kill and never restored: idle workers got no job, so their capacity was never measured. The timer workers of `bench` had hidden that. It was fixed after that commit.

## A run that was discarded

The first real-size run shared a machine and its disk with other load. The disk stalled for over 20 s under all three servers at once, etcd lost its quorum, and the checker reported late sources,
as it should. Three servers on one disk are one failure domain; the runs above used otherwise idle machines.
