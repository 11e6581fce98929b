# A slice was not told that it may have completed its job

- **Showed:** `uneven-pool.yaml` at full counts shared its CPUs with another scenario, and 12 of its 24,123 violations were `object_wrong`. Their evidence was not kept, and five more saturated runs had none. A later one had three `window_short`.
- **Cause of `object_wrong`, found by reading all three rules and the result path:** the lowest rendition of a slow upload is delivered ahead of its bundle. If that call timed out after the owner had committed, it was delivered again, and a slice then got 202 or 410, because only a whole result is recognized as a repetition.
  No worker had heard of an acceptance, so a refusal of any other attempt made the checker conclude that a refused result was listed. Viewers got right bytes. It needs slices, slow uploads and slow commits, as that run had; that it was this path is likely, but not proven.
- **Fix:** such an upload gets 503, which leaves its outcome open. **Test:** `TestSliceIsNotRefusedAfterItsOwnCommitTimedOut`.
- **Cause of `window_short`, also by reading:** the rule did not know that a segment leaves its window after `reconnect_window` + 48 s, so it blamed the servers for a publisher that saved under six segments in that time. It now allows that only if the removed segment is 60 s old. **Test:** `TestShortWindowOfASlowPublisher`.
