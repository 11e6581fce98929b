# Chromium's native player failed after a standby's takeover

- **Found by** an independent test, by a model.
- **Showed:** a fatal error about 12 s after the takeover, in both latency modes: 6 of 17 viewers there, and 7 of 8 in a repetition with a last segment of 0.4 s.
- **Cause:** a reload had four or five new entries, of which the player [keeps three](chromium-skips-backlog.md). Four things led to that.

| Cause | Fix | Failing takeovers in a model of the player |
| --- | --- | --- |
| | | 56 of 72 |
| The last segment and the standby's first are short, and the steps of `aligned.m3u8` followed the durations. | Beside a discontinuity, each entry counts as the longest of four. | 16 of 72 |
| The hold after a reconnect delayed a reload by up to 4 s. | These playlists are held only after a long absence. | 0 of 72 |
| If the publisher's server was the owner, its successor paced nothing. | The successor dates the inherited entries, and paces its own at the first read. | From 22 of 24 to 0 |
| A killed publisher's audio ended 89 ms before its video. That split the player's buffer, and it slept until the hole. | A stream's last segment gets silence for a gap of over two frames. | Not modeled. In Chromium, 2 of 12 viewers failed and 7 more skipped; then none of 4. |

- **Remains:** each takeover [repeats media](standby-repeats-media.md), and a viewer who is about 29 s behind fails as after a long stall.
  In one run on busy CPUs, five viewers who started at a rendition's segment from two attempts had a hole of 60 ms between them, and skipped 2 s. That was not traced.
- **Tests:** `TestNativePlayerLosesNoEntryAtATakeover` plays 160 reload phases through each of 96 takeovers. `TestLastSegmentsAudioEndsWithItsVideo`.
