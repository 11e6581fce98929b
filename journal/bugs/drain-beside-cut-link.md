# A drain was accepted although the other members could not reach each other

- **Found by** an independent test of the fixes to drains, by a model.
- **Symptom.** With the link between the two followers cut, the leader was "drained and can be stopped". Its stop for 15 s delayed uploads by 19 s.
- **Cause.** The check used only the polls of the server that received the request.
- **Fix.** Each server's drain report has its own polls, and one of the remaining voters must reach a majority.
- **Test.** `TestDrainOfTheMemberBetweenTwoSeparatedOnesIsRefused`.
- **A second case.** A member whose `advertise.peer_url` differed from its entry in `members` [counted as moved](drain-after-member-move.md), and so as replicating. An independent test of the fix, by a model, found it.
  A member now commits its own entry in `members`, and has moved only if that differs. It then counts only while the link to it works. The test has both cases.
