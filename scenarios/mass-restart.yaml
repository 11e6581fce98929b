# All channels start within 4 s, and return twice, while their viewers poll. No broadcast may be refused.
duration: 76s
seed: 1
load: 0.8
channels: [{name: streams, count: 3000}]
workers: [{name: runners, count: 5000, speed: [0.6, 1.4]}]
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
events:
  - {at: 18s, action: restart, target: channels, duration: 2s, exit: notice}
  - {at: 38s, action: restart, target: channels, duration: 22s, exit: notice}
