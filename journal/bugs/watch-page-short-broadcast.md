# The watch page never played a very short broadcast

**Found by** an independent reading of the delivery code, by a model, and then reproduced in Chromium.

**How it showed.** A waiting viewer saw "Starting" and then "Ended" for a broadcast of 3 s, and no picture. One of 7 s played.

**Cause.** The first session starts about 10 s after the broadcast, and required a channel that was still live.

**Fix.** A session also starts on an ended playlist, if that contains the target position.

**Cost.** A viewer who arrives within 4.5 s after the end now sees the last seconds, as the other viewers do.

**Test.** `CASES=short-broadcast make test-players PLAYER_TESTS=watch`.
