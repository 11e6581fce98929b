# Chromium's native player fails if a reload has four new entries (partly open)

- **Found by** an independent test of delivery, by a model. Release 0.3.0 has it too.
- **Symptom.** "Loaded ranges conflict with media time", a fatal error, after a broadcaster had stalled and sent its backlog (6 of 6 viewers, for 18 s), or after a server had paused behind HAProxy (7 of 20 pauses).
- **Cause.** If a reload finds the player's queue empty, `SegmentStream::SetNewPlaylist` keeps only the last three new entries, and playback fails at the hole.
  The player reloads every 8 s. A backlog was listed at once, and HAProxy's timeout of 5 s stretched the interval to 13 s.
- **Fix.** While a channel has such a viewer, its owner advances the aligned views by at most three entries in 3/4 of their duration. This is not stored: a successor lists everything that is complete, so no playlist goes backward.
  HAProxy repeats that player's requests after 2 s. Afterward no viewer failed: 6 with a stall of 18 s, 4 with one of 26 s, 8 with two of 9 s, and 12 with six pauses.
- **Cost.** An entry of a backlog reaches `aligned.m3u8` up to 18 s after `filled.m3u8`, and a native viewer who joins then stays that much further behind. The audit's rule `native-stale` demanded the jump, and now computes the steps.
  That rule found a defect of the first version: a server withheld entries in the first 9 s of its clock.
- **The promise of 0.3.0** that `aligned.m3u8` ends at the newest segment of all renditions cannot hold beside this fix. After a stall of 18 s, four or more entries become complete between two reloads, and the player takes three. Delaying the other playlists too would break their deadlines.
- **The rule.** A second reader, a model, judged the first `native-stale` with steps weaker. It computed every step from the channel's longest segment, so it also excused real-time entries among shorter ones, and it allowed steps in an ended playlist, in a new window and before any such viewer.
  It now computes each entry's time from the listed durations. Outside a backlog that is the original limit. The check of a viewer is still coarse: any earlier request counts, not only those of the last 30 s.
  `TestCheckerRequiresEachAlignedEntryAtItsExactTime` tries every entry of ten histories 20 ms before and after its time. A run of `TestFaults` with seven faults on three cores did not violate the rule; it failed with one `failure-gap` during `slow-link`, which was not traced.
- **Open.** A stall leaves the viewer behind by its length. The player reloads early only after 4 s for each queued entry, so a long queue can run out with four entries new.
  With segments of 2.3 s, 6 of 6 viewers survived a stall of 18 s but failed within a minute. By the player's source, 4 s segments need a viewer about 29 s behind.
  A change of owner during a backlog, the broadcast's end, or a backlog of over nine entries also lists the rest at once.
- **Not built.** A discontinuity before every second entry would close any hole, but by the source each one resets the parser and can shift audio against video by up to one AAC frame.
  A position per viewer would need cookies. A view that never catches up would keep the delay for all later viewers.
- **Tests.** `TestAlignedViewListsABacklogThreeEntriesPerReload`, `TestReadOfTheAlignedViewPacesALaterBacklog`, `TestOwnerThatHasJustStartedDelaysNoAlignedEntry`.
  `TestNativePlayerLosesNoShortSegmentAfterALongStall` is expected to fail.

The pacing lists a backlog up to 18 s late, for which `TestAlignedViewListsABacklogWithin8Seconds` is expected to fail.
