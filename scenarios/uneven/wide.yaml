# Speeds from 0.3 to 1.7 in one pool.
duration: 120s
seed: 1
load: 1.2
decode_cost: 0.15
channels:
  - {name: streams, count: 3000, bitrate_mbps: [4, 8], jitter: 100ms}
workers:
  - {name: all, count: 5000, speed: [0.3, 1.7], round_trip: 10ms}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
