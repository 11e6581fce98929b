# A failover gave a delayed takeover another 2 s

- **Found by** an independent test of publishers, by a model, from an earlier test's lead.
- **Symptom.** The owner accepted a takeover, and was paused for 2.4 to 2.6 s, in which the client sent a file and left. The file then evicted the live publisher, in 4 of 4 runs. On another server it was refused.
- **Cause.** The new owner counted the failover toward the silence of the incumbent only, and not of the standbys on the failed server.
- **Fix.** It counts for every stream on that server.
- **Cost.** None.
- **Test.** `TestSessionScenarios`.
