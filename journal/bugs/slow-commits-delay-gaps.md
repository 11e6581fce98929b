# Slow commits list gaps late

**Found by** the rule `append_late` in the overload tests with slow disks, and traced by a model.

**How it showed.** Up to 6.6 s between two appends of a higher rendition, with the source on time, when the disks became saturated.

**Cause.** The timing leaves 0.2 s of the promised 6 s for commits. Three lie between a result and a following gap: the source's, which its deducted delay omits, the one in progress at the deadline, and the gap's own.
etcd shares the disk, so each took 0.2 to 0.5 s instead of 2 ms. The rule is right, and release 0.3.0 has the same timing.

**Fix.** The owner takes the third longest commit of the last 7.5 s, and closes open entries earlier by three times its excess over 40 ms, but not before they are due. An election delays fewer than three commits.

**Cost.** While commits take 100 ms, higher renditions have 0.2 s less time, and at 400 ms 1.1 s less.

**The lowest rendition** at first kept its deadline, so its own gap was still listed late, and with it the higher ones. By the traces of eleven runs, the same rule would have turned 4 of 15,000 of its results into gaps.
It now closes by when the previous entry was really listed: two commits before the interval would end. A result after that would be listed late as well.
Lasting slowness has delayed the previous listing too, so this takes little from the deadline, except at the onset. It does not apply once three commits in a row were fast, or to an entry whose predecessor another owner listed, because after a failure the results need all of their time.

**Limit.** Commits that become slow only in an entry's last second cannot be allowed for: no entry is listed without one.

**Tests.** `TestSlowCommitsDoNotDelayAGap`, `TestSlowCommitsDoNotDelayAGapOfTheLowestRendition`, `TestOnlyLastingSlownessShortensDeadlines`, `TestFastCommitsRestoreTheLowestRenditionsDeadline` and `TestLowestRenditionClosesEarlyOnlyIfItsResultWouldBeLate`.
