# Timestamps are authoritative

**Problem.** Release 0.3.1 realigned a track that jumped by its order of arrival. Every rule that repaired more invalid streams damaged some valid ones, because a lost frame, a delayed track and a jump can be the same bytes in the same order.
Of 26,000 simulated valid streams, 3,099 still [lost or moved sound](bugs/late-audio-through-two-stalls.md), and the segmenter's package had eight expected failures. A still screen lost all its sound after 4 s.

**Model.** `segmenter/timeline.go` states it. Both tracks share one offset. Only a step backward, or a distance of over 10 s, changes the offset of one track. The order of arrival serves only to prove such a breach, and to time a track out.
`align.go`, `skew.go`, `stall.go` and `burst.go` are gone. Each frame is decided once, and a track is complete up to a time, so shorter parts can be cut from the same timeline.

`TestCorrectlyStampedStreamKeepsEveryFrameWithOneOffset` draws gaps of up to 25 s in one track and 30 s in both, and any interleaving within 10 s.

`BenchmarkStreams`, CPU ms per MB in three alternating runs on 4 shared cores: RTMP 1.98 to 2.07 in 0.3.1 and 1.97 to 2.19 now; MPEG-TS 1.92 to 2.14 and 1.97 to 2.24. The heap per stream is unchanged. Its GOPs fit into a segment.

## How long to wait for a track

| Option | Result |
| --- | --- |
| Always 10 s of media | Loses nothing, but a dropout of the audio would hold segments for up to 10 s. Not built: the watch page's test requires smooth playback through one of 9 s. |
| 10 s of media once, then only the track's last lag | Together with a fault in the test, 28 of 200 valid streams failed. Sound was lost where a track returned later than it had left. |
| 10 s of media, or 2 s (audio) and 4 s (video) in which the other track arrives alone and in real time | Chosen. A backlog never times out, so FFmpeg, which holds the video during a dropout and then sends it at once, loses nothing. |

What remains has the same bytes at the same times as a dropout: audio alone that is held back for over 2 s in mid-stream loses the frames of published segments (`TestWithheldAudioIsDroppedOnlyFromPublishedSegments`).

## Still screens

A segment needs a picture, so the segmenter generates one: a P slice of skipped macroblocks, about 30 bytes, that no picture refers to. Later pictures decode as before. It has its own PPS, so it needs no CABAC encoder.
One picture in each segment left holes in the buffer of hls.js, and the watch page stood still for most of a still screen of 40 s. With four a second, it played through without a stall (one run each).
Frames that [B-frames put before their still screen](bugs/repeated-picture-and-b-frames.md) are held behind the repeated pictures, or [copied](still-b-frames.md).
Consecutive pictures share a picture order count, which H.264 does not allow, but shifting the later counts would change the weights of B-frames. FFmpeg decodes them exactly in `TestSoundOfALongPauseIsKept`. No hardware decoder was tried.

A GOP can then outlast the playlists' window, which is all that a job gets as its preroll.

| Option | Result |
| --- | --- |
| Cut the sound beyond 19 s | A loss. |
| Replay the GOP in each segment | Not built: its keyframe would flash. |
| Keep older segments for the preroll | Not built: one still screen would hold its whole shard's objects on disk. |
| Put the GOP's reference frames into null packets of a segment, every 16 s | Chosen. Players discard them, and the owner needs no change. The segmenter keeps a copy of the references of a GOP that spans segments. |

A [large GOP](bugs/large-gop-still-screen.md) is spread over several segments. A worker of release 0.3.1 does not read checkpoints, and fails those jobs.

## Overlapping audio

`overlap.go` delays a frame until its predecessor has ended, which spreads bursts without looking ahead. Working every remaining delay off at 3% put 5 of 40 streams with large PES packets out of sync; the delay of one packet now stays.

## A forward jump of one track

These inputs have the same timestamps in the same order: audio whose clock jumps by 2 s, and valid audio whose sender drops a backlog of 2 s. A repair of the first would move the sound of the second by 2 s for good.
So the jump is followed, and `TestForwardJumpOfOneTrackKeepsTheSoundWithItsPicture` is expected to fail.

## A jump of the video alone next to a gap

Seven of 100 seeds left the sound 0.2 to 1.9 s off, beyond a margin of 0.2 s in one of the test's two assertions; the other allowed 2.1 s. In each, the video's clock alone jumped by over 10 s next to a gap.
Only the arrival dates that frame, and MPEG-TS delivers a frame when the next one starts, so a late frame equals one after a longer gap. `TestVideoJumpNextToAGapKeepsTheSoundWithItsPicture` keeps the margin, and is expected to fail.

## A test that requires the input's frames

An independent script of release 0.3 pauses the video for 6 s, and requires the source's pictures to equal the input's. It now fails, because 24 repeated pictures keep the segments and the sound going.
That requirement contradicts the repetition of a still picture, so the product stays. With consecutive equal pictures counted once, it finds 479 of 479 frames, and 22.0 of 22 s of audio at their pictures.

## Wrong guesses

- A jump of both tracks was first removed only above 4 s. An outage of 2.5 s would then lengthen a GOP of 2 s beyond a segment, so the limit of 1 s stayed.
- The common gap was first measured between DTS and audio PTS, which left the B-frames' delay in the timeline after each jump.
- A step back of the audio was first always repaired. If a gap in the video hid the same step, that put a jump of both tracks out of sync.
