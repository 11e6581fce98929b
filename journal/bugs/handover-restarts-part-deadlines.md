# A handover gave parts new deadlines, and lost one of them

- **Showed:** a graceful restart caused 10 `append_late` and a `part_late` at full counts, and `append_late` in 2 of 200 random schedules with low latency.
- **Causes:** the successor dated every unlisted part at its own start, so a part that then missed its deadline was listed up to 3.5 s after the restart. And a scheduler that had a feed from the previous owner kept the parts that this owner had accepted as settled, although they were lost with it. Nobody encoded them again.
- **Fix:** a handover dates the parts from their first chunk's revision. The scheduler takes the accepted parts only from the newest feed. A slow pool's extension also delays a segment's last part, which keeps appends even.
- **Tests:** `TestHandoverKeepsThePartsDeadlines`, `TestPartThatOnlyThePreviousOwnerHadIsLeasedAgain`.
