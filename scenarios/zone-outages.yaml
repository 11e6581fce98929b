# Three zones of different hardware fail one after another, each with its connections reset.
duration: 3m
load: 0.7
channels:
  - {name: streams, count: 3000, jitter: 100ms}
workers:
  - {name: old, count: 1000, slots: 2, speed: [0.6, 0.8], exit: reset}
  - {name: current, count: 400, slots: 4, speed: [0.9, 1.2], round_trip: 20ms, exit: reset}
  - {name: new, count: 120, slots: 8, speed: [1.6, 2.0], round_trip: 40ms, exit: reset}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
events:
  - {at: 30s, action: kill, target: old, duration: 30s}
  - {at: 75s, action: kill, target: new, duration: 30s}
  - {at: 120s, action: kill, target: current, duration: 30s}
