# Parts of a banned broadcast appeared in the next one

- **Showed:** in a review, and then in 4 of 6 virtual runs. After a ban of 100 ms and an immediate new broadcast with low latency, a rendition had encodes of the banned source.
- **Cause:** the withdrawal dropped the open segment, so the next broadcast reused its sequence number. The dispatcher still had the old segment's parts and streams under that number.
- **Fix:** the open segment is sealed before the withdrawal, like at any other end.
- **Test:** `TestRenditionsAfterAShortBanHaveNoPartOfTheBannedBroadcast`, `TestOpenSegmentHoldsTheFloorUntilABanWithdrawsIt`.
