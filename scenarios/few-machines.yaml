# Four machines with four slots each are lost one at a time, until one is left.
duration: 4m
load: 0.67
channels:
  - {name: streams, count: 16}
workers:
  - {name: machines, count: 4, slots: 4, speed: [0.9, 1.1]}
viewers: {count: 200, link_mbps: [2, 30]}
events:
  - {at: 60s, action: kill, target: machines, fraction: 0.25, period: 60s, repeat_count: 3}
