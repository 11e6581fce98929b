# Up to 0.4 s of sound before an audio dropout is lost (open)

- **Found by** the project's own tests, written by a model: 11 of 260 random FFmpeg streams.
- **Symptom.** In MPEG-TS, silence replaces the last frames before a dropout that outlasts their segment by a second.
- **Cause.** FFmpeg's muxer writes a group of audio frames when the next frame arrives. With a dropout from 3 to 8 s, `ffprobe` shows the group of 2.7 s after the video of 8 s. Its segment has been published by then.
- **Rejected by reasoning.** Waiting for the audio delays a live segment by the whole dropout, which stalls viewers. Playing the group after the dropout puts it seconds from its picture.
- **Workaround.** RTMP, or `-pes_payload_size 0`.
- **Test.** `TestSoundBeforeADropoutIsKept`, an expected failure.
