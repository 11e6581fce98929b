# Three speeds, and keyframes every second or every 4 s.
duration: 120s
seed: 1
load: 1.25
decode_cost: 0.15
channels:
  - {name: streams, count: 1500, bitrate_mbps: [4, 8], keyframe_interval: 1s, jitter: 100ms}
  - {name: long_gop, count: 1500, bitrate_mbps: [4, 8], keyframe_interval: 4s, jitter: 100ms}
workers:
  - {name: fast, count: 100, slots: 8, speed: [2, 3]}
  - {name: runners, count: 2500, speed: [0.7, 1.1], lifetime: 10m}
  - {name: slow, count: 400, slots: 4, speed: [0.4, 0.6]}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
