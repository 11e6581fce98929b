# A valid low-latency source got healthy workers quarantined

- **Found by** an independent test of workers, by a model.
- **Symptom.** Eight low-latency channels of 160x96 at 10 fps got three of six identical workers quarantined within a minute.
- **Cause.** A verifier excuses a coarse result if its own encode is coarse too. That was a whole job with hints about the content, and the [stream had none](still-picture-is-coarse-in-parts.md).
- **Fix.** Streams now have hints, but those come from the first part and can be wrong, and a worker of 0.4.0 has none. So before it accuses a result in parts, the verifier also encodes as the worst stream would: without hints, from each keyframe of the result that the compared frames depend on.
  The result is wrong only if it is far off that too.
- **Cost.** One or two more short encodes before an accusation. Below about 20 kbit/s such a stream can start with a gray picture, so the check of that rendition is inconclusive.
- **Test.** `TestVerifierAccusesNoStreamThatLackedHints`. The finder's script had 34 right checks, one inconclusive one and no quarantine.
