# A takeover overlapped the previous broadcast's last part

- **Showed:** in a new test of a takeover by `push`, the timestamps went back by 0.43 s in 21 of 21 runs.
- **Cause:** the owner allowed a first segment an error of 0.5 s, so it missed a part that was saved after the new publisher had read the playlists' end.
- **Fix:** playlists with parts allow an overlap of 10 ms. The publisher shifts its segment again, at most three times.
- **Test:** `TestPushThatTakesOverKeepsThePartsOfThePlaylists`.
