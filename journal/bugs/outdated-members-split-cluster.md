# A replacement with an outdated list of members founded a second cluster

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A cluster grew from one member to three. The first server was later replaced from its directory of `init`, which still listed only itself.
  It passed `/readyz`, answered 404 for live channels, and confirmed 15 admin writes that vanished when the list was corrected.
- **Cause.** A member without data consulted only its own list, although the others polled it twice a second. The steps for changing the members did not mention the template.
- **Fix.** A poll says whether its sender has a log. A process that gets such a poll from an unlisted member founds no group, and its log names the setting. The steps include the template.
- **The first fix was incomplete.** It forgot the poll after 2.5 s, so a pause or partition of 3 s still split the cluster. An independent test of it, by a model, found that.
- **Cost.** A new cluster of one member starts 2.5 s later.
- **Limit.** A server with the wrong list that is also cut off at its first start cannot know of the others.
- **Test.** `TestEmptyMemberWithAnOutdatedListFoundsNoSecondGroup`.
