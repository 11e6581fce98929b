# The guaranteed shares exceed a lowered CPU quota

- **Found by** an independent test of request histories, by a model, as a lead from a load run.
- **Symptom.** Viewers with a new TLS connection per request made the cluster shed everything but 160p30, on protected channels too.
- **Cause.** The guaranteed shares, which precede the higher renditions, were those of the cores at the start. Under a later quota of 0.3 of 3 cores, handshakes were guaranteed half of the quota, and reads twice the quota.
- **Fix.** The shares follow the current quota. With 20 channels and 1,500 such viewers for 30 s, 35 of 150 segments lacked 720p60 before, and none after (one run each). The first run had the ladder back after 7 s; the finder's did not.
- **Cost.** None. The shares still ignore the CPU time that other processes take.
- **Test.** `TestGuaranteedSharesFollowTheQuota`.
