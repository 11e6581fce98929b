# Slow viewers of a recording exceed the memory limit

- **Found by** an independent test of the system's limits, by a model.
- **Symptom.** 1,500 slow viewers of a 48-hour recording took a server to 2,358 MiB under a limit of 1 GiB.
- **Cause.** Each request renders its own copy of the playlist, and no limit counts its bytes.
- **Open.** The text should be cached, and charged like a segment. No fix has been built.
- **Expected failure.** `TestSlowViewersOfALongRecordingStayWithinTheMemoryLimit`.
