# In low latency, a change of quality froze the watch page

- **Found by** the player case `parts-faults`, whose viewer that changes its quality stood still for 0.5 s.
- **Symptom.** With all workers paused, three viewers changed their quality every 2.3 to 4 s. They had 11 freezes of 0.3 to 0.8 s in a minute, with no hole in the buffer and no `waiting` event. With running workers, 16 changes caused none.
- **Cause.** hls.js loads the new level's parts from an earlier keyframe, or from the previous segment if it has loaded some of that level's already. They replaced the GOP that was being decoded.
  The picture then stood from the old buffer's end to the next keyframe.
- **Fix.** The page changes the level once the next segment's first part is buffered, or at once while the video is stalled.
- **Failed.** Changing at once with under 1 s of buffer stalled a viewer for 1.2 s. The buffer is that short when a rendition's first part is missed.
- **Cost.** A new quality shows up to one segment later.
- **What remains.** hls.js's automatic switches, and those on other pages, do not wait. No test has shown a freeze at one.
- **Test.** `parts-quality-changes` in `test/players/lowlatency.test.js`. It stalled for 1.5 s without the fix, and not at all in two runs with it.
  `parts-faults` passed its one run since, with a pause of 0.33 s where a switch met a playlist that came 1.7 s late.
