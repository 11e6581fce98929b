# Hot channels

**Problem.** Without a shared cache, as with direct playback or tokens, each viewer's blocking reload reaches an origin. [20,000 per server on one playlist](bugs/hot-playlist-makes-servers-slow.md) made servers slow.

## Shared calls

A playlist must be no older than any that was served before its request arrived. So a request cannot simply join a call in flight, whose answer may already be on its way.

| Option | Result |
| --- | --- |
| Join the call in flight | Wrong: a late request could get an older playlist than another server has just sent. |
| Share the wait, and then read again | Exact, but each listing waits for another round trip and a read of etcd. Not built. |
| Join only a call that has not begun (`batch.Calls`) | Chosen. A key's next call begins when the previous one ends, or has run for 100 ms. A lone request waits for nothing. |

A playlist thus has at most ten new calls per second and server while it blocks. Hinted parts and unfinished recordings are read in the same way. Waiters are woken 32 at a time, so the run queue stays short. Access is still checked for each viewer, before and after the wait.

## The request queue

With shared calls alone, other channels still waited behind the hot channel's requests, which had used up the viewers' shares and counted as overload.
A channel with more than 256 requests in progress at a server now has two levels of its own: after the other channels' reads while over half of the share's burst remains, and otherwise after all other surplus.
Their waits do not count as overload. Fair queuing by channel would need state for each channel in the queue, and would also reorder the channels that one cache reads.

## Measurements

Three servers with one core each, 20,000 viewers per server on one playlist over HTTP/2, 48 other channels, 56 s. One run each, on a shared machine.

| Build | Servers that became slow | Reloads answered, and refused or reset | Slowest source, to its listing at another server |
| --- | --- | --- | --- |
| Before | 2 changes | 620,875 and 32,238 | 11.8 s; 9 were late |
| Shared calls | None | 695,851 and 4,083 | 5.7 s |
| And the hot levels, and the timer below | None | 667,991 and 12,861 | 2.5 s on the hot channel, 0.6 s on the others |

The cores are nearly full at 5,000 reloads per second, so the refusals are those of requests that waited for 4 s.

15% of the CPU time went to `runtime.(*timers).adjust`: the delayed writes of HTTP/2 reset a pending timer, and each such reset makes the runtime scan all timers, one per waiting request. Without that reset it is 1%.
Another 18% is net/http's round-robin scheduler, which visits all streams of a connection for each frame (here 500). The standard library offers no other.
