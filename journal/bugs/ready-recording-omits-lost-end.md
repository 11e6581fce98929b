# A finished recording's playlist omitted the lost segments at its end

- **Found by** a developer, a model, when a script that appends lost segments to a recording got a playlist of 282 bytes. No release has it.
- **Symptom.** The playlist lacked those gap entries once the recording was ready, although its owner had listed them.
- **Cause.** Playlists omit a last run of lost segments while it may grow. The catalog has no `EndSequence`, so a ready recording looked unfinished.
- **Fix.** A ready recording lists all its pages. It costs nothing.
- **Test.** `TestReadyRecordingListsTheLostSegmentsAtItsEnd`.
