# A small step in the audio froze the picture for a GOP

- **Found by** the runs of release 0.4.0, in which Shaka stalled for up to 9 s after a reconnect, and traced by a developer, a model. The lost frames were found by looking for the same cause elsewhere.
- **Symptom.** In Shaka and Chromium's native player, the picture stands still until the next keyframe while the sound plays: 2 s on the source, 4 s on a rendition. The buffer shows no hole, and no `waiting` event fires.
- **Cause.** Both give MPEG-TS to one buffer for both tracks. If an audio frame starts before its predecessor, or over two frames after it, Media Source Extensions wait for a keyframe in every track.
  Shaka does not reset its parser at a discontinuity whose timestamps continue, as ours do.

| Step | Why | Fix |
| --- | --- | --- |
| Backward, at a reconnect | The new stream's audio starts up to a frame before its first picture. It was cut where a predecessor without B-frames ends, 67 ms too early. | It is cut at the first picture. |
| Forward, at a reconnect | A killed stream's audio could end two frames before its video. | An interrupted stream gets silence up to its end. |
| Forward, at lost frames | Gaps of up to 100 ms were left to players. | Silence replaces even one frame (`aac.FillLostFrames`). |

- **Runs.** The segments of a broadcast with B-frames and many reconnects were saved, and played in Shaka as a finished playlist. The three joins with a backward step were those at which it froze.

| | Before | After |
| --- | --- | --- |
| Joins at which Shaka froze, on the source and a rendition | 5 of 16 | 0 of 26 |
| Stalls of Shaka and the native player in `dropped-frames-gop60-audio`, one run each | 5.4 to 11.5 s | None |

- **Failed.** Silence up to the end of every stream changed valid files, which two tests refuse. After a clean end, a gap of two frames therefore stays.
- **Cost.** A broadcast that continues another loses the sound before its first picture, usually one frame. That was already so without B-frames.
- **Numbered segments** get the same silence from format version 5 (`mpegts.FillLostAudioFrames`). A gap is only [jitter](#jitter-in-numbered-segments) unless it delays the later timestamps too.
  A retry must not get 409 while the version rises, so a server computes both forms, and the owner accepts the checksum of either. That costs one more copy of such a segment, which also loses its unread tracks, as in any repair.
  With two frames missing from every second segment, Shaka and the native player each stalled for about 7 s of 17 s before the fix, and not at all after it (one run each).
- **Open.** A frame that is lost exactly between two numbered segments, or in parts that `push` did not cut, gets no silence. Parts are listed before their segment is complete, and the log does not say where the audio ends.
  A standby with more B-frames than its predecessor still makes a step, since its segments are cut before its turn and only shifted. No fix was built for either.
  `TestAudioFramesThatAreLostBetweenNumberedSegmentsGetSilence` and `TestStandbyWithMoreBFramesLeavesNoAudioStep` are expected to fail.
- **Tests.** `TestAudioHasNoStepAtAReconnect`, `TestLostAudioFramesLeaveNoStep`, `TestNumberedSegmentGetsSilenceForALostAudioFrame`, `TestOnlyLostAudioFramesGetSilence`, `TestRetryInAnotherFormatVersionIsADuplicate`, and the player case above.

## Another number of B-frames

- **Found by** an independent test of publishers, by a model. Shaka froze for 2 to 4 s at 8 of 8 takeovers between x264's default B-frames and none.
- **Cause.** A successor continued only the DTS. Its pictures and audio followed those by its own delay, so they stepped by 47 to 86 ms.
- **Fix.** From format version 5, the log has each segment's PTS delay, and `GET /v1/ingest/CHANNEL` returns the least one as `pts_delay`. A successor with a shorter delay takes on its predecessor's. One with a longer delay starts its audio where the predecessor's has ended.
- **Failed.** Cutting only the audio of a successor with a shorter delay removed the step, but Shaka still froze at both such joins, where the pictures overlapped.
- **Cost.** Two or three bytes per segment in the log, and up to 0.25 s of delay for such a successor.
- **Tests.** `TestAudioHasNoStepAtAReconnect`, `TestDescriptionHasTheLeastPTSDelayOfTheNewestBroadcast`, `TestStreamsContinueThePTSDelayOfANumberedSegment` and `TestStreamSourceContinuesTheChannelsPTSDelay`.

## Clamped first DTS

- **Found by** an independent test of the fix above, by a model. With GStreamer's `flvmux`, each reconnect added 67 ms to the delay. The fourth exceeded the limit of 0.25 s, so the tracks overlapped by 0.28 s, and Shaka froze for 2.1 s.
- **Cause.** That muxer replaces negative DTS by 0. The first frames then have no delay, and took on the predecessor's, to which later frames added their own.
- **Fix.** The segmenter restores those DTS before it plans the first cut. Measuring the delay at the segment's end instead would leave an overlap at every join.
- **Cost.** None: the first segment now lasts as long as its pictures.
- **Test.** `TestClampedFirstDTSAddNoDelayAtAReconnect`.

## Jitter in numbered segments

- **Found by** the same test. With complete audio whose timestamps deviated by up to 10 ms, 3 of 30 segments got a silent frame. No release has this.
- **Cause.** Only the first and last timestamps decided whether a gap was a loss.
- **Fix.** All of them do: the silence must remove a quarter of their variance around the samples' clock. With any gain accepted, 1 of 30 segments still got silence.
- **Cost.** With that much jitter, a real loss in about the first or last 0.1 s of a segment gets none. Jitter that looks like a lasting step of one frame still does.
- **Test.** `TestOnlyLostAudioFramesGetSilence`.
