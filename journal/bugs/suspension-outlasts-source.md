# A suspension outlasted the source that caused it

- **Found by** an independent test of the scheduling fixes, by a model. It is a regression of [suspensions](infeasible-channel-sheds-others.md), and in no release.
- **Symptom.** After 2160p240, a 480p30 broadcast of the same channel lost all renditions of two segments.
- **Cause.** A suspension applied to all of a channel's sources until the next probe. The small source passed that probe, which then exempted the next large one, so other channels were shed.
- **Fix.** A suspension records its source's pixel rate, and applies only to segments with at least 80% of it. Smaller ones are scheduled as usual, count as demand, and resume nothing. It ends after 12 s of them.
- **Rejected.** Ending the suspension at the first small segment: an earlier large one can miss its deadline afterwards, and a channel that alternates would never stay suspended.
- **Cost.** A source that is smaller but still too heavy has to miss its own deadline before it is suspended.
- **Test.** `TestSuspensionDoesNotApplyToASmallerSource`. `TestSuspensionExpiresWithoutItsSource` covers the expiry, and passes without the fix too.
