# A slow holder or a clip delayed all joined and audio-only segments

- **Found by** a review of the code, by a model.
- **Symptom.** None was observed on real processes. In a unit test, four joins that waited for a holder blocked every other.
- **Cause.** A semaphore of four slots was held across reads from other servers. It served viewers' fallbacks and audio, recordings and clips, and each viewer had a join of its own.
- **Fix.** A viewer's join is [bounded by its bytes](../response-memory.md), runs once for all its viewers, and waits for a core only after its reads. The archive's copies keep the semaphore for themselves.
- **Cost.** A result stays in memory for up to 8 s, unless that is needed.
- **Test.** `TestSlowHolderDelaysOnlyItsOwnJoinsWhichTheirViewersShare`.
