# Every channel's segment arrives at the same instant, and then 40% of the workers vanish.
duration: 3m
load: 0.75
channels:
  - {name: streams, count: 3000, phase: aligned}
workers:
  - {name: runners, count: 5000, speed: [0.6, 1.4], lifetime: 10m}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
events:
  - {at: 50s, action: kill, target: runners, fraction: 0.4, duration: 70s}
