# A burst of noise in each segment hid a worker with black pictures

- **Found by** an independent test of the fixes to workers, by a model.
- **Symptom.** With 24 frames of noise in every 4 s, a worker with black pictures was not quarantined in 50 s, and 23 of 38 entries had black frames. 0.3.0 needed 7 s.
- **Cause.** Since [an earlier fix](valid-source-quarantines-workers.md), a check was inconclusive if any frame of the verifier's own encode of the slice was 5 levels off, however far from the compared frames.
- **Fix.** Only its own frames at the compared positions must be within 5 levels. A wrong result differs 5 levels more than three times its worst own frame within 16 frames of those. Its own encode has no quantizer limit, which workers of 0.3.0 and other codecs lack. That worker is out after 7 to 8 s.
- **Evidence.** In 5,322 windows of flashes, noise and patterns, no right result was accused: with the same settings, another scaler, no quantizer limit, or (in 2,340 of them) another preset. Two thirds of the windows of that source would expose black pictures.
- **Cost.** None. Verifiers of 0.3.0 keep their own rule, and can still get a right worker quarantined on such flashes until they are upgraded.
- **Tried.** With the worst own frame of the whole slice, that share was 24%, and 0 instead of 36% for a still picture with a burst every 2 s.
- **Test.** `TestVerifyFindsWrongResultsBetweenBurstsOfNoise`.
