# A hedge that got 503 paused all hedges

- **Found by** the same trace as the [upload that was forwarded twice](twice-forwarded-upload.md). No release has it.
- **Symptom.** An upload behind an MTU black hole was hedged after 2.7 s instead of 0.5 s, and its segment became a gap.
- **Cause.** Two servers had answered an earlier hedge with 503 within 12 ms. That counted as a lost comparison, after which none starts for 5 to 10 s.
- **Fix.** An error response that arrives first loses no comparison. If the session's server then answers with 5xx too, the backoff still applies, because the cluster may be overloaded.
- **Tests.** `TestRefusedHedgePostponesNoLaterOne` and `TestServersThatAllRefuseCauseOneComparison`.
