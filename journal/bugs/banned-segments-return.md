# Banned segments were public again after the ban

- **Symptom.** After a ban was lifted, the ended playlists and every segment within `retention` were served again.
- **Cause.** The origin asked only whether the channel was disabled now.
- **Fix.** The channel keeps the revision at which its ban ended. The origin answers 410 for an object with a lower `Key.Revision`, which is part of the object's identity and cannot be forged.
  The owner refuses to commit such an object, so that nothing acknowledged is hidden, and withdraws the window with its jobs (`KindWithdraw`).
- **Rejected.** The revision of the ban itself: workers still upload renditions of the banned sources after it. Withdrawing at the ban: the window is the evidence that an admin looks at.
- **Tests.** `TestLiftedBanLeavesNothingListed`, `TestSegmentRangesAndValidators`.
