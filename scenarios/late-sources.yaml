# Sources are up to 3.3 s late, while machines are lost one at a time.
duration: 130s
load: 0.67
channels:
  - {name: streams, count: 16}
workers:
  - {name: machines, count: 4, slots: 4, speed: [0.9, 1.1]}
viewers: {count: 200, link_mbps: [2, 30]}
events:
  - {at: 40s, action: kill, target: machines, fraction: 0.25, period: 30s, repeat_count: 3}
  - {at: 24s, action: pause, target: channels, duration: 3300ms, period: 7s, repeat_count: 15}
