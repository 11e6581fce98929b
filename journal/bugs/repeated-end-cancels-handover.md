# A repeated end cancelled the handover to a standby

- **Found by** an independent test of publishers, by a model.
- **Symptom.** Two servers got the same `DELETE` while a standby waited. All five channels sent `broadcast.ended`, and two playlists ended. One `DELETE` left them live.
- **Cause.** A second request to end a broadcast that was handed over closed the channel. Bans and deletions need that, and a publisher's retry took the same path.
- **Fix.** A publisher's end has no effect after its handover. A ban or deletion skips the handover.
- **Cost.** None.
- **Test.** `TestSessionScenarios`.
