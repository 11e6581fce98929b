# Chromium's native player fails while the broadcaster is away

**Found by** the project's player tests (`long-reconnect`).

**How it showed.** "Not in DTS sequence", a fatal error, during an absence of 18 s. Viewers that survived stalled once more after the reconnect.

**Cause.** After a reload, that player continues with the entry whose date is within 1 s of its buffer's end. A last segment shorter than 1 s matches itself, and is appended again.
It also polls only every 4 s, so an entry that is slightly late costs it a whole poll.

**Fix.** Its two views have no dates, so it counts sequence numbers. Their reloads wait while a due entry is undecided.

**Tests.** "resumes after a broadcast whose last segment is shorter than 1 s" in `test/players/native.test.js`, and the tests of the aligned views in `playlist/view_test.go`.
