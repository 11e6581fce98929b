# Every worker vanishes silently after 45 s on average, and is replaced at once.
duration: 3m
load: 0.75
channels:
  - {name: streams, count: 3000}
workers:
  - {name: spot, count: 4500, speed: [0.7, 1.5], lifetime: 45s}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
