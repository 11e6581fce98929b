# Peak traffic for over ten minutes. A tenth of the worker hosts is overloaded, and 16% are then lost.
# Stop one server later, and declare that with --fault-listen. --scale 10 is the design target.
duration: 10m30s
load: 0.9
channels:
  - {name: streams, count: 3000}
workers:
  - {name: runners, count: 4500, speed: [0.6, 1.4], lifetime: 10m}
  - {name: throttled, count: 250, speed: [0.6, 1.4]}
  - {name: starved, count: 250, speed: [0.3, 0.7], round_trip: 150ms}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
events:
  - {at: 30s, action: slow, target: throttled, factor: 0.25, ramp: 5s}
  - {at: 30s, action: pause, target: starved, duration: 600ms, ramp: 5s, repeat_count: 120, period: 5s}
  - {at: 70s, action: kill, target: runners, fraction: 0.178}
