# Multi-slot workers live for a minute and give five seconds of notice; then a batch cluster is reclaimed.
duration: 3m
load: 0.8
channels:
  - {name: streams, count: 3000}
workers:
  - {name: ci, count: 1500, slots: 2, speed: [0.7, 1.3], lifetime: 1m, exit: notice}
  - {name: batch, count: 60, slots: 32, speed: [1.0, 1.5], link_mbps: 10000, exit: notice}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
events:
  - {at: 40s, action: kill, target: batch, duration: 80s}
