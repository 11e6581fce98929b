# A third of the peak, for payload scale 1 on servers whose links are the bottleneck. It outlasts the
# retention. Stop one server after about 70 s, and declare that with --fault-listen.
duration: 3m
load: 0.8
channels:
  - {name: streams, count: 1000}
workers:
  - {name: runners, count: 420, slots: 4, speed: [0.6, 1.4], lifetime: 10m}
viewers: {count: 133000, zipf: 1.1, link_mbps: [2, 30]}
