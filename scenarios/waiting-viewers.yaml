# Most viewers are held to a transcoded rendition. They wait for the broadcasts, and later sit through a
# reconnect. All workers are paused after each.
duration: 2m
load: 0.6
channels:
  - {name: streams, count: 100}
workers:
  - {name: runners, count: 200}
viewers: {count: 2000, link_mbps: [10, 30], capped_share: 0.8}
events:
  - {at: 25s, action: pause, target: workers, duration: 10s, period: 65s, repeat_count: 2}
  - {at: 55s, action: restart, target: channels, duration: 10s}
