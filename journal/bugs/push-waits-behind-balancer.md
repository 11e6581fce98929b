# `push` with one URL waited 10 s for a failed server

- **Found by** an independent test of publishers under faults, by a model.
- **Symptom.** Behind HAProxy, a server lost power or paused, and sources took over 8 s.
- **Cause.** A URL had at most one attempt at a time.
- **Fix.** A single URL has up to three, 1 s apart. They are marked as hedges, so a congested server refuses them without their bodies.
- **Regression.** An independent test of the fix, by a model, put a buffering proxy before a narrow uplink. Every segment was then sent three times, and the broadcast fell behind. The delay is now at least twice the previous request's latency.
- **Tests.** `TestOnlyURLIsTriedAgainInParallel`, `TestOnlyURLWithAUsualDelayGetsOneUploadPerSegment`.
