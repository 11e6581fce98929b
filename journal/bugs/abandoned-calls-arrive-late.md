# Abandoned peer calls arrive after a partition

**Found by** a delegate's failures in virtual time, traced by a model.

**How it showed.** After a partition, 14 of 23 runs with one worker had 160p30 gaps.

**Cause.** The kernel kept retransmitting a closed connection's bytes. Delegations arrived 13 s late, and the old jobs took the only worker.

**Fix.** Connections for peer calls end with a reset. None of 26 runs then had a gap.

**Test.** `TestAbandonedCallIsNotDeliveredAfterAPartition`.
