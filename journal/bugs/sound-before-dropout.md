# Up to 0.4 s of sound before an audio dropout is lost

**Since 0.4.0.** Fixed where FFmpeg holds the video during the dropout, which it does for up to 10 s: by [the timeline model](../timeline-model.md), a backlog causes no timeout (`TestSoundBeforeADropoutIsKept`). After a longer dropout, the group arrives over 10 s late and is dropped. That is the input contract (`TestLongDropoutCostsOnlyTheAudioThatFFmpegWithholds`): until the dropout ends, the bytes are those of a valid stream without the group, so keeping it would freeze every dropout's viewers for its whole length. `TestSoundBeforeALongDropoutIsKept` shows the loss as an expected failure. With `-pes_payload_size 0`, FFmpeg withholds no frame of 170 bytes or more, so nothing is lost at usual bitrates (`TestUngroupedSoundBeforeALongDropoutIsKept`). The rest describes release 0.3.1.

- **Found by** the project's own tests, written by a model: 11 of 260 random FFmpeg streams.
- **Symptom.** In MPEG-TS, silence replaces the last frames before a dropout that outlasts their segment by a second.
- **Cause.** FFmpeg's muxer writes a group of audio frames when the next frame arrives. With a dropout from 3 to 8 s, `ffprobe` shows the group of 2.7 s after the video of 8 s. Its segment has been published by then.
- **Tried,** and none passed the test:
  - Waiting up to 3 s for audio that has stopped. The segment came out at 7.1 s instead of 4.3 s, still before the group.
  - Waiting up to 15 s. A dropout from 3 to 15 s held three segments until its end, which would stall viewers. The late group also came out 5.3 s from its picture.
  - Playing the group at the start of the next segment, 1.4 s from its picture.
- **Why it stays.** The group's bytes are still in the sender when their segment is due, so they can only be late, or make the video late.
- **Workaround.** RTMP. With `-pes_payload_size 0`, one frame is lost.
- **Test.** `TestSoundBeforeADropoutIsKept`.
