# Chromium's native player fails if a reload has four new entries (partly open)

- **Found by** an independent test of delivery, by a model. Release 0.3.0 has it too.
- **Symptom.** "Loaded ranges conflict with media time", a fatal error, after a broadcaster had stalled and sent its backlog (6 of 6 viewers, for 18 s), or after a server had paused behind HAProxy (7 of 20 pauses).
- **Cause.** If a reload finds the player's queue empty, `SegmentStream::SetNewPlaylist` keeps only the last three new entries, and playback fails at the hole.
  The player reloads every 8 s. A backlog was listed at once, and HAProxy's timeout of 5 s stretched the interval to 13 s.
- **Fix.** While a channel has such a viewer, its owner advances the aligned views by at most three entries in 3/4 of their duration. This is not stored: a successor lists everything that is complete, so no playlist goes backward.
  HAProxy repeats that player's requests after 2 s. Afterward no viewer failed: 6 with a stall of 18 s, 4 with one of 26 s, 8 with two of 9 s, and 12 with six pauses.
- **Cost.** An entry of a backlog reaches `aligned.m3u8` up to 18 s after `filled.m3u8`, and a native viewer who joins then stays that much further behind. The audit's rule `native-stale` demanded the jump, and now computes the steps.
  That rule found a defect of the first version: a server withheld entries in the first 9 s of its clock.
- **Open.** A stall leaves the viewer behind by its length. The player reloads early only after 4 s for each queued entry, so a long queue can run out with four entries new.
  With segments of 2.3 s, 6 of 6 viewers survived a stall of 18 s but failed within a minute. By the player's source, 4 s segments need a viewer about 29 s behind.
  A change of owner, the broadcast's end, or a backlog of over nine entries also lists the rest at once.
- **Not built.** A discontinuity before every second entry would close any hole, but by the source each one resets the parser and can shift audio against video by up to one AAC frame.
  A position per viewer would need cookies. A view that never catches up would keep the delay for all later viewers.
- **Tests.** `TestAlignedViewListsABacklogThreeEntriesPerReload`, `TestReadOfTheAlignedViewPacesALaterBacklog`, `TestOwnerThatHasJustStartedDelaysNoAlignedEntry`.
  `TestNativePlayerLosesNoShortSegmentAfterALongStall` is expected to fail.
