# A pause during a list blocked lists for as long again

- **Found by** an independent test of the system's limits, by a model.
- **Symptom.** After a pause of 30 s, a ready and idle server answered every list with 503 for another 30 s.
- **Cause.** A list keeps its slot afterward for as long as it took, so that lists use at most half a core. That time included the pause, and had no bound.
- **Fix.** The slot stays taken for at most 2 s, half of what the next list waits.
- **Cost.** Lists that each take over 2 s can use more than half a core. They still wait behind the live channels.
- **Test.** `TestPauseDuringAListingRefusesNoLaterOne`.
