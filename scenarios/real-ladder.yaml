# FFmpeg's proportions on 32 hosts of 8 cores: a ladder takes 8 s on one core, a sixth of it decoding.
# Demand exceeds capacity by 20%. Some hosts vanish, then half of them, and others get busy.
duration: 4m
load: 1.2
decode_cost: 0.12
channels:
  - {name: streams, count: 154}
workers:
  - {name: hosts, count: 32, slots: 8, speed: [0.85, 1.15]}
viewers: {count: 20000, zipf: 1.1, link_mbps: [2, 30]}
events:
  - {at: 70s, action: kill, target: hosts, fraction: 0.16, duration: 50s}
  - {at: 150s, action: kill, target: hosts, fraction: 0.5}
  - {at: 190s, action: slow, target: hosts, fraction: 0.15, factor: 0.5}
