# Half of the slots need about 30 s for one ladder.
duration: 120s
seed: 1
load: 1.1
decode_cost: 0.15
channels:
  - {name: streams, count: 3000, bitrate_mbps: [4, 8], jitter: 100ms}
workers:
  - {name: runners, count: 4200, speed: [0.8, 1.2]}
  - {name: crawl, count: 1000, slots: 4, speed: [0.15, 0.3], round_trip: 20ms}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
