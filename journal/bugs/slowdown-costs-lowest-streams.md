# A sudden slowdown costs lowest streams a few parts

- **Found by** the developer of [streams' admission](../stream-admission.md), a model, in `sim`.
- **Symptom.** When 60% of a full pool's workers fall to 40% of their speed, 3,000 low-latency channels have 780 segments of 160p30 with a gap, within about 4 s. Other workers encode higher renditions meanwhile.
- **Cause.** A slowdown shows with the first slow part, after 0.5 to 1.3 s. The successor then has about 1 s to decode from the keyframe and catch up, and is often on a worker whose own slowdown is not known yet.
- **Open.** Avoiding workers with an overdue part, and weighting a successor's delay more, each saved under 5% of these gaps. Progress reports for streams, or a second stream of each lowest rendition, have not been tried.
- **Expected failure.** `TestLowestStreamsHaveNoGapWhenTheirWorkersSlowDown`.
