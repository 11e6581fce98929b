# Most workers are far away, on links of 15 to 50 Mbit/s.
duration: 120s
seed: 1
load: 1.15
decode_cost: 0.1
channels:
  - {name: streams, count: 3000, bitrate_mbps: [4, 8], jitter: 100ms}
workers:
  - {name: near, count: 2000, speed: [0.9, 1.4]}
  - {name: far, count: 3000, speed: [0.5, 1], link_mbps: [15, 50], round_trip: 150ms, lifetime: 8m}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
