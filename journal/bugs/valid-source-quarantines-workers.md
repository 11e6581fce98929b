# Valid broadcasts got healthy workers quarantined

- **Found by** an independent test of workers, by a model.
- **Symptom.** With three channels of full-screen flashes at 70 to 100 kbit/s, 4 of 6 identical workers were quarantined within 52 s. The published frames really were up to 220 levels off.
- **Cause.** Two. Above quantizer 51, x264 drops coefficients to keep its bitrate, which a rendition of such a source has lowered to a few kbit/s. And a verifier compared the result with its own encode of 20 frames, whose rate control had a full buffer.
- **Fix.** Below 100 kbit/s or 1 bit/s per pixel, the quantizer is at most 51: those flashes are then at most 11 levels off. A verifier that finds a difference encodes the whole slice with 20% less bitrate, and accuses only if its worst frame is right. In a sweep of 8 bitrates around the limit and 8 windows each, none was accused; before, most windows at 130 to 134 kbit/s were.
- **Cost.** A suspicious result costs each verifier a whole slice instead of 20 frames, and is inconclusive if any frame of it is hard. A right result costs the same. Renditions of such sources can exceed their bitrate: 101 instead of 59 kbit/s with MPEG-TS. Flashes just above those limits still lose frames, and now accuse no worker.
- **Tried.** A limit of 51 at every bitrate took noise to four times the advertised bitrate.
- **Test.** `TestVerifyAccusesNoWorkerOfWhatTheBitrateCannotCarry`, `TestRenditionsOfALowBitrateSourceShowIt`.
- **Later.** This fix caused two bugs, whose fixes narrow both of its rules: [one](noise-hides-wrong-worker.md) in verification, and [one](low-ladder-loses-cap.md) in the bitrate.
