# The pool is too small from the start, and 70% of the publishers drop and return together, twice.
duration: 3m
load: 1.3
channels:
  - {name: full, count: 2000, bitrate_mbps: [3, 9]}
  - {name: small, count: 1000, source: 720p30, bitrate_mbps: [1, 3]}
workers:
  - {name: runners, count: 2500, speed: [0.7, 1.3], lifetime: 10m}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
events:
  - {at: 50s, action: restart, target: channels, fraction: 0.7, duration: 10s, period: 60s, repeat_count: 2}
