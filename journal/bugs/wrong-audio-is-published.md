# A worker's wrong audio was published

- **Found by** an independent test of defaults, by a model.
- **Symptom.** With one faulty worker of three, 18 of 68 segments were silent, and the status showed three verified workers.
- **Cause.** Servers checked only that a result had audio, and verifiers compare only pictures. Captions and timestamps were unchecked too.
- **Fix.** [The server takes them from the source](../server-supplies-audio.md).
- **Test.** `TestServerTakesOnlyPicturesFromAWorker`, `TestWholeResultIsPublishedWithTheSourcesContent`.
