# Whether a saturated cluster loses or changes what it has listed

Earlier saturated runs reported [wrong](bugs/object-wrong-in-a-saturated-run.md), [missing](bugs/checker-settles-without-worker-events.md) and [unreadable](survivor-retries.md) objects, but kept no history. An independent test, by a model, repeated that at a small scale, and kept everything.

Three servers with TLS, on a real disk, had `retention: 30m` and no admission limit. For 320 s, CPU quotas gave them 30 to 90% of their former use, and one crashed for 32 s. The load had its own core.
Three runs used `bench` with 120 channels, and two used another load and checker with 50. Both latency modes ran. Afterwards, every listed segment was fetched from every server.

| Run | Commit | Late sources | Listed segments, all unchanged afterwards | Acknowledged sources in the recordings | `object_missing` | Unreadable for 8 s |
| --- | --- | --- | --- | --- | --- | --- |
| `bench` | 63740bb0 | 3,004 | 19,694 | Not recorded | 66 | 1,376 |
| `bench` | 6ebe418f | 1,930 | 24,410 | All 12,000 | 41 | 843 |
| `bench`, with a pausing load process | 98d8fca4 | 213 | 28,198 | All 12,000 | 15 | 3 |
| Independent | 63740bb0 | 364 | 7,259 | All 3,703 | 0 | 2,702 |
| Independent | 98d8fca4 | 20 | 10,916 | All 4,584 | 0 | 330 |

- **No object was wrong or lost.** `object_wrong` and `window_short` did not occur, so the causes of the earlier reports, from far larger runs, stay unproven.
- **Every 404 was for a part,** and was a real bug: a part's URL expired with its window, 24 s after the save instead of after the listing.
- **Unreadable objects were late:** timeouts, refused handshakes and 503. In the first run, 3,815 sources were in no playlist that a client could read, and nothing recorded them, so those are unproven.
- **A server's weight was still 0.35 after 4.5 idle minutes,** so it refused some segments. By reading, that is the documented pace after a third overload: `WeightController` adds 0.05 every 64 s whatever the load, since an idle server cannot show that it is strong.
- **Three ended playlists stayed for 124 to 266 s.** By reading, `EndOutage` restarts their 15 or 32 s after every outage, as documented, so they stay until the cluster has served that long without one. No run has confirmed either explanation.
- **Not traced:** two inversions of the shed order 19 s after the quotas ended.
