# An interrupted push dropped its last complete frame

- **Found by** a model, with a new test that sends SIGINT to a `push` process.
- **Symptom.** In 6 of 25 runs, the last segment had 44 of the 45 frames that `push` had read from its pipe.
- **Cause.** If the last read ended inside a packet, `FlushCompleteFrames` returned `ErrTruncated` before it emitted the pending frames.
- **Fix.** It ignores the partial packet.
- **Test.** `TestInterruptedPushSavesItsLastSegment`.
