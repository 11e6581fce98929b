# Slow commits list gaps late

**Found by** the rule `append_late` in the overload tests with slow disks, and traced by a model.

**How it showed.** Up to 6.6 s between two appends of a higher rendition, with the source on time, when the disks became saturated.

**Cause.** The timing leaves 0.2 s of the promised 6 s for commits. Three lie between a result and a following gap: the source's, which its deducted delay omits, the one in progress at the deadline, and the gap's own.
etcd shares the disk, so each took 0.2 to 0.5 s instead of 2 ms. The rule is right, and release 0.3.0 has the same timing.

**Fix.** The owner takes the third longest commit of the last 7.5 s, and closes open entries earlier by three times its excess over 40 ms, but not before they are due. An election delays fewer than three commits.

**Cost.** While commits take 100 ms, higher renditions have 0.2 s less time, and at 400 ms 1.1 s less.

**Open.** The lowest rendition keeps its deadline, so its own gap can be listed late, and with it the higher ones. Closing it early too passes the test below.
But by the traces of eleven runs that would have turned 4 of 15,000 results into gaps, and after a failure its results need all of their time.
Commits that become slow only in an entry's last second cannot be allowed for.

**Tests.** `TestSlowCommitsDoNotDelayAGap` and `TestOnlyLastingSlownessShortensDeadlines`. `TestSlowCommitsDoNotDelayAGapOfTheLowestRendition` is expected to fail.
