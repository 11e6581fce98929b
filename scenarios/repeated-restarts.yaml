# Thirty graceful restarts, with the fewest workers that are divided among three servers.
duration: 470s
load: 0.7
channels:
  - {name: streams, count: 100}
workers:
  - {name: runners, count: 12}
viewers: {count: 100}
events:
  - {at: 15s, action: restart, target: random_server, duration: 1s, repeat_count: 30, period: 15s}
