# A pause of most members ended live broadcasts

- **Found by** an independent test of fault histories, by a model. Release 0.3.0 has it too.
- **Symptom.** Two of three servers were paused for 35 s. Then 11 to 15 of 18 broadcasts ended, although their publishers kept retrying, and on 8 or 9 channels the last acknowledged segment reached no viewer.
- **Cause.** An owner recognized an outage only by a slow commit or a missing quorum, and only after it had proposed. Nobody could depose the paused owners, so their first commit ended every broadcast.
- **Fix.** Before it proposes, the owner compares the time with the start of its previous round. That covers slow commits and pauses alike.
- **Test.** `TestPauseOfAnOwnerThatKeepsItsShardRestartsTheReconnectWindow`.
