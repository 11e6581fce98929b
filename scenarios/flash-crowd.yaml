# Channels of mixed formats come and go; then their number doubles, and so does the audience.
duration: 3m
load: 0.75
channels:
  - {name: full, count: 2000, lifetime: 3m, exit: notice, jitter: 200ms}
  - {name: small, count: 1000, source: 720p60, lifetime: 3m, jitter: 200ms}
workers:
  - {name: runners, count: 3500, speed: [0.8, 1.6], lifetime: 10m}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
events:
  - {at: 40s, action: add, target: channels, ramp: 10s, duration: 80s}
  - {at: 40s, action: add, target: viewers, ramp: 40s, duration: 60s}
