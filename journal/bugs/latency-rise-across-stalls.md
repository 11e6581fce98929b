# A rise of the audio's latency across two stalls leaves it out of sync

**Since 0.4.0.** Fixed by [the timeline model](../timeline-model.md) (`TestLatencyRiseAcrossTwoStallsMovesNoAudio`). The rest describes release 0.3.1.

- **Found by** an independent test of the sound fixes, by a model.
- **Symptom.** Over RTMP, a rise from 0.87 to 2.76 s left the sound 1.9 s out of sync to the end. That is a regression of dfb2bac: before it, 0.77 s was lost instead. A rise of 1.3 s is out of sync with or without it, and was not traced.
- **Cause.** No window completes during the rise, so `isLatencyChange` takes it for a jump.
- **Fix and test.** None, for lack of time. A candidate cut the damaged streams from 755 to 320 of 3,000 in simulation, but was not tested further. dfb2bac stays, because it improved 1,570 of 84,420 valid streams and made 9 worse.
