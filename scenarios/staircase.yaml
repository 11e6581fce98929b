# Six reclaims, 15 s apart, each take 12% of the workers; all of them return at the end.
duration: 3m
load: 0.85
channels:
  - {name: streams, count: 3000, lifetime: 5m}
workers:
  - {name: runners, count: 2500, slots: 2, speed: [0.5, 2.0], link_mbps: [200, 1000], round_trip: 30ms}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
events:
  - {at: 30s, action: kill, target: runners, fraction: 0.12, period: 15s, repeat_count: 6}
  - {at: 135s, action: add, target: runners, fraction: 0.72, ramp: 10s}
