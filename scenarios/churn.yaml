# Half an hour in which channels and workers keep being replaced. The servers' memory, disk,
# descriptors, goroutines and etcd database must stay level.
duration: 30m
load: 0.8
channels:
  - {name: ending, count: 600, lifetime: 4m, exit: notice}
  - {name: vanishing, count: 400, source: 720p60, bitrate_mbps: [2, 6], jitter: 200ms, lifetime: 4m}
workers:
  - {name: silent, count: 600, speed: [0.6, 1.4], lifetime: 3m}
  - {name: resetting, count: 300, slots: 2, speed: [0.6, 1.4], lifetime: 3m, exit: reset}
  - {name: polite, count: 400, speed: [0.6, 1.4], lifetime: 3m, exit: notice}
viewers: {count: 100000, zipf: 1.1, link_mbps: [2, 30]}
events:
  - {at: 2m, action: kill, target: workers, fraction: 0.3, duration: 30s, period: 5m, repeat_count: 6}
  - {at: 3m, action: restart, target: channels, fraction: 0.2, duration: 10s, period: 5m, repeat_count: 6}
  - {at: 4m, action: pause, target: workers, fraction: 0.05, duration: 30s, period: 5m, repeat_count: 5}
