# Half of the workers are far away on slow links, and most of the near ones vanish.
duration: 3m
load: 0.65
channels:
  - {name: streams, count: 3000}
workers:
  - {name: near, count: 2500, speed: [0.8, 1.4], lifetime: 10m}
  - {name: far, count: 2500, speed: [0.8, 1.4], link_mbps: [50, 200], round_trip: 200ms, lifetime: 10m}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
events:
  - {at: 40s, action: kill, target: near, fraction: 0.9, duration: 80s}
