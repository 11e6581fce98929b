# A leader with one bad link took a healthy member's vote

**Found by** an independent test of storage, by a model.

**Symptom.** The leader lost its traffic with one follower, and 5 s later with the other. Uploads took 6 to 9 s, against about 2 s when both links failed at once.

**Cause.** The leader demoted the first follower on its own polls alone. The faulty machine was then one of two voters, and only a recovery restored the quorum.

**Fix.** Each report lists the identities that its member reaches. The leader demotes none that another member reaches, so the second failure needs only an election.

**Cost.** While the link is bad, the follower keeps a vote that it cannot use. It had none before. At first that also [blocked a recovery](failed-link-blocks-recovery.md).

**Test.** `TestLeaderLeavesTheVoteOfAMemberThatAnotherReaches`.
