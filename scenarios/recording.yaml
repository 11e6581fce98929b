# Recorded channels through reconnects, the loss of workers, and failures of servers.
duration: 2m
seed: 1
load: 0.7
channels:
  - {name: streams, count: 270, record: true, lifetime: 10m}
  - {name: interactive, count: 30, record: true, latency_mode: low}
workers:
  - {name: runners, count: 500, speed: [0.6, 1.4]}
viewers: {count: 4000}
events:
  - {at: 25s, action: restart, target: channels, fraction: 0.2, duration: 10s}
  - {at: 40s, action: kill, target: random_server, duration: 15s}
  - {at: 70s, action: kill, target: runners, fraction: 0.3, duration: 20s}
  - {at: 90s, action: pause, target: random_server, duration: 10s}
