# The watch page pauses at its start, and is then more than 12 s behind

**Found by** the project's player tests with gameplay footage: one page in five was 12.7 s behind, and paused for up to 1 s.

**Cause.** A session began at its segment's first frame if it was less than 0.7 s late, and played as soon as it could. Without usable dates, it guessed that the newest entry was 2 s old, which can be 4 s too little.

**Fix.** A session loads 0.7 s ahead, and plays when its target position arrives. Without usable dates, the page waits for one listing.

**Cost.** A viewer whose clock is wrong waits up to 6 s for the first picture.

**Tests.** `joins` in `test/players/watch.test.js`. The delay of every case there now includes the first picture.
