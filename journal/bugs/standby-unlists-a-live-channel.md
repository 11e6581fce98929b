# A standby that followed a clean end unlisted the channel for 4 s

- **Found by** an independent test of clients, by a model.
- **Symptom.** The playlists continued, but the site got `broadcast.ended`, and `broadcast.started` 4 s later. The thumbnail was 404 meanwhile.
- **Cause.** Every clean end ended the channel's live state.
- **Fix.** While a standby sends and has a segment, the end is committed as `KindHandOver`, which closes only the session. If the standby leaves instead, the playlists end then.
- **Cost.** It needs format version 5. The later `broadcast.ended` names the first broadcast, as after a reconnect. If the standby's server fails in that instant, the end follows up to 30 s later.
- **Tests.** `TestSessionScenarios`.
