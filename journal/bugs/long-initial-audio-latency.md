# Audio that arrives over 3 s late from the start is out of sync

**Since 0.4.0.** Fixed by [the timeline model](../timeline-model.md): segments wait for audio that is up to 10 s late (`TestAudioWithALongInitialLatencyStaysInSync`). The rest describes release 0.3.1.

- **Found by** a comparison of releases on seeded streams, by a model. One track starts up to 7 s late and catches up, with valid timestamps: 89 of 400 streams are damaged (0.3.0: 236).
- **Symptom.** In all 89, the audio starts over 3 s late. It plays that late until it has nearly caught up, and then as much is cut. Late video does no damage. Version 0.3.0 kept three of them intact, with a latency under 3.1 s.
- **Cause.** Above `maxAudioSkew`, `startAlignment` assumes that the audio has its own clock. A device that starts late, with its clock at 0, sends the same frames in the same order until the latency falls. By then the segments are published.
- **Tried.** Trusting audio whose first timestamp is within 1 s of the video's ended the sync error. But 77 streams still lost sound, because their first segments were complete without it. It also damaged all 400 streams of such a device instead of 1, so it was not kept.
- **Test.** `TestAudioWithALongInitialLatencyStaysInSync`, expected to fail.
