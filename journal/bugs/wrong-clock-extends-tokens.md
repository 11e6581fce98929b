# One wrong clock extended tokens, and moved lenders' usage to another month

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A server that was 30 days ahead issued tokens of 3 s that the correct servers accepted for 30 days. One that was an hour behind accepted expired tokens.
  With one 40 days ahead, 37 to 54% of a pool's usage was booked 40 days later. By reading, such a server also deleted tombstones and valid read tokens for everyone.
- **Cause.** A wrong clock is one of the failures that the cluster must survive, but only the archive took a median of several clocks.
- **Fix.** That median is now package `wallclock`. Each server polls its neighbors every 2 s, and carries the result forward on its monotonic clock. While its own clock is over 1 s off, it uses the result for tokens, tombstones and usage, so a step has no effect even before the next poll.
  Of two clocks that disagree, it follows the one that is nearer to the earlier result.
- **Cost.** One call per neighbor every 2 s. If all clocks step together, the servers follow within 2 s.
- **Not covered.** Certificates, the dates in webhooks and playlists, and a witness, which has no neighbors, still use the local clock.
- **Tests.** `TestOneWrongClockChangesNoTokensLifetime` and `TestOneWrongClockMovesNoUsageToAnotherDay`.
