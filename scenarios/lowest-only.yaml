# Three quarters of the hosts vanish. The others can just decode every channel and encode 160p30.
duration: 108s
load: 1.03
decode_cost: 0.18
channels:
  - {name: streams, count: 55}
workers:
  - {name: hosts, count: 12, slots: 8}
events:
  - {at: 40s, action: kill, target: hosts, fraction: 0.75}
