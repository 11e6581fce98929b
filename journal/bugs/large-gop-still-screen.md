# A large GOP is disconnected during a still screen

- **Found by** the design of [checkpoints](../timeline-model.md#still-screens).
- **Symptom.** If a GOP has over 28 MiB or 1,200 reference frames before a still screen, the publisher is disconnected once that GOP has lasted 19 s. A GOP of 2 s is smaller at any allowed bitrate.
- **Cause.** A checkpoint repeats the GOP's reference frames inside one segment, which has at most 32 MiB with its own frames.
- **Partial fix.** The limit was 16 MiB, and is now all that fits beside repeated pictures: x264's default GOP of 250 frames at 28 Mbit/s and 30 fps.
- **Why it stays.** A valid GOP can have 94 MB. A checkpoint in several segments would have to start before a still screen does, which doubles the download of every large GOP. Replacing the references with one picture takes a decoder and an encoder, and servers have neither. Neither was built.
- **Workaround.** A keyframe every 2 s.
- **Test.** `TestLargeGOPOutlastsAStillScreen`; `TestGOPLargerThanASegmentOutlastsAStillScreen`, an expected failure.
