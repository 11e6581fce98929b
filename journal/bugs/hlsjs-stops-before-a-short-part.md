# Stock hls.js stopped before a segment's short last part

- **Found by** an independent test, by a model: stalls of 3.1 and 7.6 s on a rendition while all workers were paused. A repetition with irregular GOPs and a rendition of 15 fps had two of 8.5 s among four viewers in 135 s. Those were traced.
- **Cause:** with B-frames, parts last up to 0.57 s, so a segment's last can have 0.2 s. The playlist that lists it may arrive while hls.js's worker parses the previous part, as in a backlog or at a join.
  hls.js then finds the segment buffered, within its tolerance of 0.2 s, but with a part that is not loaded. It selects that segment again and loads nothing, until the parts leave the playlist.
- **Fix:** the variants list a last part of under 0.4 s together with its predecessor, which waits up to 0.4 s longer. With the worker's answers delayed by up to 0.35 s, five viewers went through eight pauses:

| | Stops of loading | Stalls |
| --- | --- | --- |
| Before | 21 | 11, of up to 7.7 s |
| After | 0 | One of 0.5 s, not traced |

- **`source/filled.m3u8`** has no encoder that waits for the next part, and any part can precede a short last one. It therefore lists a part of an open segment once the next is saved, which costs 0.5 s, as in the variants.
  A first version guessed the segment's end from its predecessor, and missed irregular GOPs. `source/index.m3u8` lists each part at its save. Test: `TestSourceListsAShortLastPartWithItsPredecessor`.
- **Remains:** once in 64 pauses of viewers, a change of supplier inside a GOP with B-frames left a hole of 0.1 s, at which hls.js stalled for 0.6 s. A rendition's part has as many frames as the source's, but in its own decode order, which is the probable cause.
  `TestRenditionThatResumesInsideARunOfBFramesLeavesNoHole` is expected to fail: after a source's part that ends inside a run of B-frames, a resumed rendition omits one frame's PTS. No player was run on that case.
- **Test:** `TestShortLastPartIsListedWithItsPredecessor`.
