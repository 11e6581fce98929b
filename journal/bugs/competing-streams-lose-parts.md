# Two streams of one rendition lost parts

- **Showed:** gaps in the lowest rendition after a server's failure, although workers had delivered every part.
- **Cause:** the owner kept one attempt for each rendition, and the scheduler did not know which. It could cancel the one whose parts the owner had taken.
- **Fix:** the first attempt that offers a part keeps it. Each feed and each receipt says which parts are taken.
- **Test:** `TestRefusedRenditionResumesAfterThePartsThatTheOwnerHasTaken`, `TestPartsKeepThePromisesThroughAFailureOfEachServer`.
