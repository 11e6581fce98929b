# Sampling lets wrong pictures through (open)

- **Found by** the [design of the checks](../picture-verification.md), and its runs with wrong workers.
- **Symptom.** A worker that turns wrong publishes until its next check, at most 60 s, and those bytes stay. A new name that passes its trial gets as long again.
  A fault in few results can escape every check. So does one that is invisible at 32x20 pixels, such as a white square of 4 pixels in a picture of 160x90.
- **Cause.** A check follows the publication, and covers four frames of about one result in twelve. Thumbnails make the comparison tolerate compression.
- **Not fixed.** One check costs 0.55 core-seconds, so checking every result would take about a quarter of a one-core worker, and a check before the listing would use 0.55 s of the deadline. At 64x36, right results exceeded the threshold.
- **Expected failures.** `TestEveryWrongResultIsChecked`, on the policy alone, and `TestVerifyFindsASmallOverlay`.
