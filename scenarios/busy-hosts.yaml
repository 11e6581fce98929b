# No worker leaves, but 60% of them drop to a third of their speed in mid-job.
duration: 3m
load: 0.8
channels:
  - {name: streams, count: 3000}
workers:
  - {name: runners, count: 5000, speed: [0.6, 1.4], lifetime: 10m}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
events:
  - {at: 40s, action: slow, target: runners, fraction: 0.6, factor: 0.33, duration: 80s}
