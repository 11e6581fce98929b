# During a shortfall, a tenth of the publishers repeatedly stall for 20 s and then send their backlog at once.
duration: 3m
load: 0.8
channels:
  - {name: steady, count: 2700}
  - {name: bursting, count: 300}
workers:
  - {name: runners, count: 5000, speed: [0.6, 1.4], lifetime: 10m}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
events:
  - {at: 30s, action: kill, target: runners, fraction: 0.3, exit: reset}
  - {at: 50s, action: pause, target: bursting, duration: 20s, period: 40s, repeat_count: 3}
