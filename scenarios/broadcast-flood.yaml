# Four times the live channels try to start within a second. Servers that cannot carry them all must
# refuse some, and keep the others on time. Run it with --allow-refusals.
duration: 80s
load: 0.4
channels:
  - {name: streams, count: 600}
workers:
  - {name: runners, count: 1000, slots: 2, speed: [0.6, 1.4]}
events:
  - {at: 25s, action: add, target: streams, fraction: 4, ramp: 1s}
