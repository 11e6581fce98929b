# Three speeds, with half of the capacity that the channels need.
duration: 120s
seed: 1
load: 2
decode_cost: 0.15
channels:
  - {name: streams, count: 2000, bitrate_mbps: [4, 8], jitter: 100ms}
  - {name: long_gop, count: 1000, bitrate_mbps: [4, 8], keyframe_interval: 4s, jitter: 100ms}
workers:
  - {name: fast, count: 50, slots: 8, speed: [1.5, 2]}
  - {name: runners, count: 1000, speed: [0.6, 1.2], lifetime: 5m}
  - {name: slow, count: 500, slots: 4, speed: [0.25, 0.55], link_mbps: [60, 200], round_trip: 40ms}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
