# A few fast hosts, and many cores of a fifth of their speed.
duration: 120s
seed: 1
load: 1.15
decode_cost: 0.15
channels:
  - {name: streams, count: 2000, bitrate_mbps: [4, 8], jitter: 100ms}
  - {name: long_gop, count: 1000, bitrate_mbps: [4, 8], keyframe_interval: 4s, jitter: 100ms}
workers:
  - {name: fast, count: 200, slots: 8, speed: [1.8, 2.2]}
  - {name: slow, count: 5000, speed: [0.35, 0.5], round_trip: 30ms}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
