# Two fifths of the slots are behind links of 30 to 80 Mbit/s.
duration: 120s
seed: 1
load: 1.15
decode_cost: 0.15
channels:
  - {name: streams, count: 3000, bitrate_mbps: [4, 8], jitter: 100ms}
workers:
  - {name: runners, count: 3000, speed: [0.8, 1.2]}
  - {name: thin, count: 500, slots: 4, speed: [0.7, 1.1], link_mbps: [30, 80], round_trip: 60ms}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
