# A complete segment with 8 kHz audio got silence

- **Found by** random streams with three still screens each, written by a model: 5 of 300. Release 0.3.1 has it too.
- **Symptom.** The server took one of `push`'s segments for irregular, and added 3 to 6 silent frames, which overlapped the neighbors' sound.
- **Cause.** After a still screen among B-frames, a segment's audio is shorter than its video. It counts as complete if it reaches both ends. At the start the tolerance was 100 ms,
  but a frame at 8 kHz lasts 128 ms, and the previous segment's last one can reach that far.
- **Fix.** Both ends allow one frame and 100 ms. The 300 streams then had no irregular segment.
- **Test.** `TestAudioMayStartOneLongFrameAfterTheVideo`.
