# A resumed broadcast kept a replaced ladder

- **Found by** an independent test of delivery, by a model.
- **Symptom.** A numbered broadcast timed out, and its channel's ladder was changed and deleted. Its next index opened new playlists with the deleted one.
- **Cause.** The owner read the channel's ladder only for index 0.
- **Fix.** Every new window gets the current ladder, from format version 5, and a change clears the peak bitrates.
- **Cost.** None. `TestEachWindowHasItsOwnLadder` had asserted the old behavior, against the manual.
- **Tests.** `TestResumedBroadcastGetsTheChannelsCurrentLadder`.
