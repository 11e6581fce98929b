# A drain was refused after a member's move

- **Found by** an independent test of the operator's tools, by a model. Release 0.3.0 had no such check.
- **Symptom.** After a member's move to a new address, the drain of another got 409 "would end the metadata quorum", although the moved member voted.
- **Cause.** The others poll a member at its configured address, which changes only with their own restart.
- **Fix.** The status, and so the check, counts a voter that is live at another address than the configured one. It still shows the failed poll. A member with `metadata_only` registers no address, so after its move the others restart without a drain.
- **First attempt.** It changed only the server's check, and trusted any member's own report. An independent test of that fix, by a model, showed that the command then hung, and that a report relayed around a cut link counted.
  The finder's script had taken the hang for a pass.
- **Test.** `TestMovedMemberCountsForTheQuorumOfADrain`.
