# A clip of 2 s took 36 s of CPU time

- **Found by** an independent test of the fixes of media, by a model, before any release had the bug.
- **Symptom.** Of two numbered segments of 1 s, one had 96 kHz in 5.1 and the other 4,000 frames of 8 kHz. Their clip took 36 s and 170 MiB on the server, and each further segment would add as much.
- **Cause.** Every block was converted before the track left out those that overlap.
- **Fix.** Blocks that would play over 1.5 s late are removed first, so the file's duration bounds the work.
- **Cost.** None: no track played them.
- **Test.** `TestBlocksBeyondTheDurationAreNotConverted`.
