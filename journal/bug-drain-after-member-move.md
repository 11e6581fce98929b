# A drain was refused after a member's move

- **Found by** an independent test of the operator's tools, by a model. Release 0.3.0 had no such check.
- **Symptom.** After a member's move to a new address, the drain of another got 409 "would end the metadata quorum", although the moved member voted.
- **Cause.** The others poll a member at its configured address, which changes only with their own restart.
- **Fix.** The check also counts a member that says, at its registered address, that it replicates. The status still shows the failed poll. A member with `metadata_only` registers no address, so after its move the others restart without a drain.
- **Test.** `TestMovedMemberCountsForTheQuorumOfADrain`.
