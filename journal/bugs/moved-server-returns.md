# A moved server's old machine displaced the new one

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** When the old machine returned, the two ended each other: with the shipped unit's restarts, the replacement exited 7 or 8 times in 40 s. Nothing was lost.
- **Cause.** The newest registration of a name always won, as a restart needs, also against a live server at another address.
- **Fix.** Before it starts its etcd member or registers, a server asks the members whether its name is live at another peer URL. It exits if that lasts 3 s. This is one more peer call; a 0.3.0 server does not answer it.
- **Cost.** A start takes up to 1 s longer while a member is silent.
- **Limit.** Members with `metadata_only` follow no registrations. If all members have that setting, the old machine must stay off.
- **Test.** `TestSecondMachineWithALiveServersNameDoesNotStart`.
