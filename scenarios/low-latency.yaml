# server-faults.yaml with the 300 most watched channels in low latency mode.
duration: 270s
seed: 1
load: 0.8
channels:
  - {name: popular, count: 300, latency_mode: low}
  - {name: streams, count: 2700}
workers:
  - {name: runners, count: 5000, speed: [0.6, 1.4], lifetime: 10m}
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
events:
  - {at: 30s, action: kill, target: ingest_server, duration: 20s}
  - {at: 80s, action: pause, target: job_server, duration: 20s}
  - {at: 130s, action: wipe, target: random_server, duration: 20s}
  - {at: 180s, action: partition, target: ingest_server, duration: 20s}
  - {at: 230s, action: restart, target: job_server, duration: 5s}
