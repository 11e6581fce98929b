# Peak counts, while every channel and worker is replaced about three times, each under a new name.
duration: 30m
seed: 1
load: 0.8
channels:
  - {name: ending, count: 2400, lifetime: 10m, exit: notice}
  - {name: vanishing, count: 450, lifetime: 10m}
  - {name: recorded, count: 120, lifetime: 10m, exit: notice, record: true}
  - {name: popular, count: 30, lifetime: 10m, exit: notice, latency_mode: low}
workers:
  - {name: runners, count: 5000, speed: [0.6, 1.4], lifetime: 10m}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
