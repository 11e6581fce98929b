# One of three servers is lost. With `--set model.server_cores=0.75`, the other two have hardly any CPU time to spare.
duration: 100s
seed: 1
load: 0.7
channels:
  - {name: streams, count: 1000}
workers:
  - {name: runners, count: 1000, speed: [0.8, 1.2]}
events:
  - {at: 40s, action: kill, target: random_server, duration: 55s}
