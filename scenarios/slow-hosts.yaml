# A tenth of the workers drop to 15% of their speed. The others can still carry all channels.
duration: 2m
load: 0.9
channels:
  - {name: streams, count: 3000}
workers:
  - {name: runners, count: 5000, speed: [0.6, 1.4], lifetime: 10m}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
events:
  - {at: 30s, action: slow, target: runners, fraction: 0.1, factor: 0.15}
