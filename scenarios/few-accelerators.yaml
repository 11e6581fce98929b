# A few hardware encoders, 20 times as fast as a core, carry half of the load until they are reclaimed.
duration: 3m
load: 0.8
channels:
  - {name: streams, count: 3000}
workers:
  - {name: cores, count: 2000, speed: [0.8, 1.2], lifetime: 10m}
  - {name: accelerators, count: 50, slots: 2, speed: 20, link_mbps: 10000}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
events:
  - {at: 50s, action: kill, target: accelerators, ramp: 5s, duration: 60s}
