# A reconnect during a pause reset the timestamps

**Found by** an independent test of publishing clients, by a model.

**Symptom.** A publisher reconnected, and its server was paused for 4 s before the first segment. The DTS went from 26 s back to 10 s, at which mpv freezes.

**Cause.** The query for the end of the previous broadcast ignored its error. After a pause it fails at once for lack of a quorum, while the save that follows is retried and succeeds.

**Fix.** The query is retried like a save, and a final failure disconnects the publisher. Its other callers already returned the error.

**Cost.** The stream is not read during the retries. It could not have been saved then either.

**Test.** `TestTimestampsContinueAfterAReconnectWithoutQuorum`.
