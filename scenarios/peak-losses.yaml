# Peak traffic loses 800 workers and then a server.
duration: 100s
load: 0.9
channels:
  - {name: streams, count: 3000}
workers:
  - {name: runners, count: 5000, speed: [0.6, 1.4], lifetime: 10m}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
events:
  - {at: 35s, action: kill, target: runners, fraction: 0.16}
  - {at: 65s, action: kill, target: job_server}
