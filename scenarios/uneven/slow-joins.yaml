# Slow machines join a pool that is slightly too small.
duration: 120s
seed: 1
load: 1.1
decode_cost: 0.15
channels:
  - {name: streams, count: 2000, bitrate_mbps: [4, 8], jitter: 100ms}
  - {name: long_gop, count: 1000, bitrate_mbps: [4, 8], keyframe_interval: 4s, jitter: 100ms}
workers:
  - {name: runners, count: 4500, speed: [0.9, 1.3]}
  - {name: slow, count: 100, slots: 2, speed: [0.2, 0.45], link_mbps: [50, 200], round_trip: 40ms}
events:
  - {at: 40s, action: add, target: slow, fraction: 20, ramp: 10s}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
