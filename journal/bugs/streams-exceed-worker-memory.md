# Streams exceed a worker's memory

- **Found by** an independent test of workers, by a model.
- **Symptom.** A one-slot worker took 795 MiB for twelve nearly still 1080p30 channels, against a budget of 256.
- **Cause.** A stream takes no slot but has its own processes, and only a pipeline's excess over a whole slot is reserved.
- **Fix.** A stream's [load](../stream-admission.md) is the larger of its share of a core and of a slot's memory.
- **Cost.** A slot takes at most four channels of 1080p, however still their pictures are.
- **Test.** `TestStreamsOfAOneSlotWorkerFitItsMemory`.
