# `push` with one URL waited 10 s for a failed server

- **Found by** an independent test of publishers under faults, by a model.
- **Symptom.** Behind HAProxy, a server lost power or paused, and sources took over 8 s.
- **Cause.** A URL had at most one attempt at a time.
- **Fix.** A single URL has up to three, 1 s apart. They are marked as hedges, so a congested server refuses them without their bodies.
- **Test.** `TestOnlyURLIsTriedAgainInParallel`.
