# A viewer who joined as a channel got parts stalled

- **Showed:** in a new cluster, a viewer of the source variant stalled for 1.3 s without any fault.
- **Cause:** the workers were first taken for too slow, so two segments had whole jobs. The source variant is ahead of such renditions. It announced the short hold-back up to 4 s before its first part could be listed.
- **Fix:** it has parts only once the lowest rendition has.
- **Test:** `TestSourceVariantHasNoPartsWhileTheyWaitForAWholeSegment`.
