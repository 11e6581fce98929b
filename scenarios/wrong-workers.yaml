# 5% of the workers turn wrong together, as after a bad update. As verifiers they say the opposite of the truth.
duration: 3m
seed: 1
load: 0.8
channels:
  - {name: streams, count: 3000}
workers:
  - {name: runners, count: 4750, speed: [0.6, 1.4], lifetime: 10m}
  - {name: faulty, count: 250, speed: [0.6, 1.4], wrong_from: 60s}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
