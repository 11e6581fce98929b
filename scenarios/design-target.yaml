# With --scale 10: 30,000 channels, a tenth in low latency, that start over half a minute. 16% of the workers vanish, and
# then those of one of three zones. Stop that zone's servers at 170 s, and declare that with --fault-listen.
duration: 10m
load: 0.18
channels:
  - {name: popular, count: 300, latency_mode: low}
  - {name: streams, count: 300}
workers:
  - {name: lost, count: 1667, speed: [0.6, 1.4], lifetime: 10m}
  - {name: remaining, count: 3333, speed: [0.6, 1.4], lifetime: 10m}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
events:
  - {at: 4s, action: add, target: streams, fraction: 8, ramp: 30s}
  - {at: 80s, action: kill, target: workers, fraction: 0.16}
  - {at: 170s, action: kill, target: lost}
