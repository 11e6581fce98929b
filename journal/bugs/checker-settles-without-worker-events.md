# The checker judged segments before their workers' events had arrived

- **Showed:** [run 11](../separate-machines.md) reported 269,673 `object_wrong`: parts that "no worker has sent", and objects whose upload "was refused with 410". All 20 that the report kept belong to one starved load process.
- **Cause:** a worker's event reaches the process that checks its channel in two exchanges, and each exchange waits for the slowest process. They took up to 17 s, but a segment was settled 30 s after its first event. Both rules conclude from a missing event.
  The other violations of that kind were not kept, so it is not proven that all had this cause.
- **Fix:** each exchange states up to which time the workers' events are complete, and settlement waits for that. **Test:** `TestSettlementWaitsForWorkerEventsInTransit`.
- **Also:** two parts got 404 20 s after a starved process had seen them listed. The rule counted from the end of the part's upload, which that process recorded up to 1.8 s late. It now counts from the upload's start, as for segments.
  But such 404s were the servers' fault: parts vanished early [after a late listing or a backlog](listed-parts-vanish-after-a-backlog.md), and [after a broadcast's end](last-parts-vanish-early.md). Which of them hit these two is not known.
