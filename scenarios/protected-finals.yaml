# 85% of the workers vanish. The protected channels have the fewest viewers, and keep their full ladder.
duration: 2m
load: 0.8
channels:
  - {name: streams, count: 2900}
  - {name: finals, count: 100, protected: true}
workers:
  - {name: runners, count: 5000, speed: [0.8, 1.2]}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
events:
  - {at: 40s, action: kill, target: runners, fraction: 0.85, duration: 50s}
