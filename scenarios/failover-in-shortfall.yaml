# Servers fail while 40% of the workers are gone, so the cut line must survive each failover.
duration: 3m
load: 0.8
channels:
  - {name: streams, count: 3000}
workers:
  - {name: runners, count: 5000, speed: [0.6, 1.4], lifetime: 10m}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
events:
  - {at: 30s, action: kill, target: runners, fraction: 0.4}
  - {at: 60s, action: kill, target: random_server, duration: 20s}
  - {at: 120s, action: pause, target: job_server, duration: 20s}
