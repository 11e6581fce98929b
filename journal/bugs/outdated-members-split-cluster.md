# A replacement with an outdated list of members founded a second cluster

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A cluster grew from one member to three. The first server was later replaced from its directory of `init`, which still listed only itself.
  It passed `/readyz`, answered 404 for live channels, and confirmed 15 admin writes that vanished when the list was corrected.
- **Cause.** A member without data consulted only its own list, although the others polled it twice a second. The steps for changing the members did not mention the template.
- **Fix.** A poll says whether its sender has a log. A process that gets such a poll from an unlisted member founds no group, and its log names the setting. The steps include the template.
- **The first fix was incomplete.** It forgot the poll after 2.5 s, so a pause or partition of 3 s still split the cluster. An independent test of it, by a model, found that.
- **Cost.** A new cluster of one member starts 2.5 s later.
- **A server that is also cut off at its first start** still founded a second cluster, which ran on after the link had returned. A poll now says whether its sender's group has a quorum.
  A single member that has never had another stops at such a poll, and its log names the setting. One that remains after "give up on a lost majority" has had others, and continues.
- **What remains, and why no fix is possible.** Until the link returns, the second cluster confirms writes, which are lost later. These two inputs look the same to the server: its directory from `init` with one member, an empty disk, and no poll.
  In one, the cluster has grown and the link is down. In the other, it is the first start or the procedure "No disk" of a cluster of one member, which must succeed. A confirmation by the operator would be given in both.
- **Tests.** `TestEmptyMemberWithAnOutdatedListFoundsNoSecondGroup`, `TestSecondGroupStopsOnceTheFirstReachesIt` and `TestRemainingMemberContinuesBesideTheLostOnes`. `TestCutOffMemberWithAnOutdatedListLosesNoCommit` is an expected failure.
