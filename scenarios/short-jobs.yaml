# Three fast workers are left for 100 channels, so a job takes 4 to 150 ms and each one moves the
# measured capacity. Simulate it with --set model.encode_noise=0.7, the variation of a busy host.
duration: 4m
load: 0.4
channels:
  - {name: streams, count: 100}
workers:
  - {name: runners, count: 12, link_mbps: 10000}
viewers: {count: 10000}
events:
  - {at: 20s, action: kill, target: runners, fraction: 0.75, duration: 200s}
