# A large GOP is disconnected during a still screen

- **Found by** the design of [checkpoints](../timeline-model.md#still-screens).
- **Symptom.** If a GOP has over 16 MiB or 1,200 reference frames before a still screen, the publisher is disconnected once that GOP has lasted 19 s. A GOP of 2 s is smaller at any allowed bitrate.
- **Cause.** A checkpoint repeats the GOP's reference frames inside one segment, which has at most 32 MiB with its own frames.
- **Why it stays.** A higher limit only moves the boundary, since a valid GOP can have 94 MB. Replacing the references with one picture takes a decoder and an encoder, and servers have neither. Neither option was built.
- **Workaround.** A keyframe every 2 s.
- **Test.** `TestLargeGOPOutlastsAStillScreen`, an expected failure.
