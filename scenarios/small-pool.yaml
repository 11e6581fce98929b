# The smallest deployment: four workers, and for a time fewer workers than servers.
duration: 3m
load: 0.65
channels:
  - {name: streams, count: 6}
workers:
  - {name: runners, count: 4}
viewers: {count: 100}
events:
  - {at: 40s, action: pause, target: runners, fraction: 0.75, duration: 40s}
  - {at: 110s, action: kill, target: runners, fraction: 0.5, exit: reset, duration: 40s}
