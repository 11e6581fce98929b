# A ladder with a low bitrate lost its cap

- **Found by** an independent test of the fixes to workers, by a model.
- **Symptom.** With 160p30 configured at 90 kbit/s and a noisy source of 4 Mbit/s, segments had 1,053 to 1,098 kbit/s instead of 210 with audio.
- **Cause.** The [quantizer limit](valid-source-quarantines-workers.md) depended only on the output's bitrate. It assumed that a low one always comes from a source with a low bitrate, which has no noise.
- **Fix.** The limit also needs a low bitrate in the source segment: without one keyframe and scaled to the output, at most 100 kbit/s or 110% of the output's. Those segments have 204 to 212 kbit/s.
- **Cost.** Under such a ladder, flashes in a source with a high bitrate lose frames, as in 0.3.0.
- **Test.** `TestLowBitrateOfALadderCapsANoisySource`.
