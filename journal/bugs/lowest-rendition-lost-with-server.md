# A server's failure left gaps in 160p30 of other servers' channels

- **Found by** traces of thousands of fault schedules in virtual time, by a model.
- **Symptom.** 27 of 5,739 schedules had such gaps, some with a viewer's stall.
- **Cause.** Four causes. The lowest rendition was in a bundle that ended too late to be sent again through another server (18). A slice that a worker sent again, just after being assigned the same one, was measured as encoded in milliseconds, which probably made one worker count as many (3). A slice that was forwarded to a failed delegate waited 8 s (3). The end of a session waited behind its messages on a slow link (3, with a viewer's refusal).
- **Fix.** While a quarter of the slots are free, the lowest rendition is hedged if its bundle ends within `urgent_time` of the deadline. An encode that is longer than its assignment is old measures nothing. Forwarding ends when its target ceases to schedule. A session ends with a reset. An attempt is classified for the efficiency when it starts, because a hedge would otherwise hide it.
- **Cost.** A second decode on idle slots. `capacity_share` of eight simulated scenarios moved by -0.0013 to +0.0008.
- **Test.** `TestIdleSlotsHedgeTheLowestRenditionOfABundleThatEndsLate`, `TestResultThatWasEncodedForAnEarlierServerProvesNoCapacity`, `TestForwardingEndsWhenItsTargetHasFailed`, `TestEndOfASessionResetsItsConnection`.
