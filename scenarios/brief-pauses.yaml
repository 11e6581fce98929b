# Every 10 s, a fifth of the workers is suspended for 1.5 s, as by live migration.
duration: 3m
load: 0.8
channels:
  - {name: streams, count: 3000}
workers:
  - {name: runners, count: 4500, speed: [0.7, 1.5]}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
events:
  - {at: 30s, action: pause, target: runners, fraction: 0.2, duration: 1500ms, period: 10s, repeat_count: 14}
