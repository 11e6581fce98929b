# Shaka froze when a playlist lost its parts

- **Showed:** after one GOP of 6 s, or a reconnect in standard mode, Shaka failed every reload with error 4023.
- **Cause:** once it has seen a part, it requires `PART-HOLD-BACK`, which the playlist had dropped.
- **Fix:** a window that has had parts keeps the attribute, with the standard hold-back of 12 s as its value.
- **Remains:** viewers stall at such a change, because whole segments are listed later than their buffer lasts. Long GOPs and reconnects [no longer cause it](../long-gop-parts.md).
  It still follows a publisher of whole segments, and a majority of 0.3 workers (`TestViewersOfPartsDoNotStallAtASegmentWithWholeJobs`, expected to fail).
  The first cannot be fixed: 4 s of media arrive at once, after a buffer of 3 s. For the second, keeping the parts would turn one stall into gaps for the rest of the broadcast. The share of new workers must fall below 40% for it.
- **Test:** `TestWindowKeepsAPartHoldBackAfterItsLastPart`.
