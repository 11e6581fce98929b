# A takeover shortened an entry's 24 s in its playlist

- **Found by** an independent check of clients' histories, by a model.
- **Symptom.** With segments of 0.5 s and repeated takeovers, five entries left after 22.5 to 23.5 s.
- **Cause.** A successor dates a save by its last heartbeat before it. That is safe for a deadline, but too early for a minimum age, most of all when the failure delayed the heartbeat or the listing.
- **Fix.** For the 24 s, a successor counts from 3 s after that date, or from its takeover if that is earlier. As before, they count from the source's listing.
- **Cost.** Inherited entries stay up to 3 s longer, within the 12 s that a takeover may add.
- **Test.** `TestTakeoverShortensNoListing`.
