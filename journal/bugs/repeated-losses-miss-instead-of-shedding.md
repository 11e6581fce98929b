# Losses every few seconds are missed instead of shed

- **Found by** seed 234 of `benchmarks/search`, in the simulator. It was not run on real servers.
- **Symptom.** A quarter of the workers vanish every 6 s, and most sources have one keyframe per segment. For the whole time, over 5% of two renditions are missed
  beside published higher ones. `capacity_share` is 0.80, and 1.3% of 160p30 is missed.
- **Cause,** by reading. The budget follows the swinging capacity, and leaves nothing for the attempts that each loss destroys and that are then repeated in short slices.
- **Open.** No fix has been built. Less work would not give a long attempt the time for its retry, so shorter attempts may be needed too.
- **Expected failure.** `TestRepeatedLossesAreShedInsteadOfMissed`.
