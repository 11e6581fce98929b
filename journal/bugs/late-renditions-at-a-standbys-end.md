# A standby's last renditions seemed to be listed late (no bug)

- **Showed:** in six runs of an independent test, by a model, a follower had the last two to four sources of a standard channel, but not their renditions.
- **Cause:** the follower stopped 8 s after the publishers' end. The standby saved its last segments 4 s after that end, and their renditions were due 3.7 s later.
- **Check:** the same load, with a crash and a pause, and each listing timed. All 14 renditions after the first followed their sources by 3.6 to 3.9 s, the last two just after the follower would have stopped.
