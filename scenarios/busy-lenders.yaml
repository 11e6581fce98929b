# For 15 s, the hosts' own jobs slow 60% of the workers. Afterwards capacity is 1.18 times the demand again.
duration: 110s
seed: 1
load: 0.85
decode_cost: 0.15
channels:
  - {name: large, count: 1400, jitter: 100ms}
  - {name: long_gop, count: 800, keyframe_interval: 4s}
  - {name: small, count: 800, source: 720p60, jitter: 100ms}
workers:
  - {name: runners, count: 1700, slots: 4, speed: [0.6, 1.3], round_trip: 10ms}
viewers: {count: 400000, zipf: 1.4, link_mbps: [2, 30]}
events:
  - {at: 30s, action: slow, target: runners, fraction: 0.6, factor: 0.4, duration: 15s}
