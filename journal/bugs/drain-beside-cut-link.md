# A drain was accepted although the other members could not reach each other

- **Found by** an independent test of the fixes to drains, by a model.
- **Symptom.** With the link between the two followers cut, the leader was "drained and can be stopped". Its stop for 15 s delayed uploads by 19 s.
- **Cause.** The check used only the polls of the server that received the request.
- **Fix.** Each server's drain report has its own polls, and one of the remaining voters must reach a majority.
- **Test.** `TestDrainOfTheMemberBetweenTwoSeparatedOnesIsRefused`.
- **Open, without a test.** A member whose `advertise.peer_url` differs from its configured address [counts as moved](drain-after-member-move.md), and so as replicating. A follower then accepts this drain, which 7cc7ae7 refused. An independent test of the fix, by a model, found it.
