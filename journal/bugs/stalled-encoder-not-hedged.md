# An encoder that stalled near its end got no second attempt

- **Found by** an independent test of workers, by a model, as an unconfirmed lead.
- **Symptom.** An FFmpeg that wrote its output and did not exit left a gap in 160p30, beside two idle workers.
- **Cause.** The predicted rest of an encode was proportional to its missing progress, which was 0, and each heartbeat renewed the instant from which it counted.
- **Fix.** A repeated positive progress is a stall, and is expected to last as long again. The attempt is then hedged at about half of its time, and counts against the worker. Also, a worker that has failed a segment is retried if no other is active; paused and expired ones used to count as alternatives.
- **Cost.** None measured.
- **Test.** `TestEncodeThatStallsNearItsEndIsHedged`, `TestWorkerThatHasFailedIsRetriedIfNoOtherIsActive`.
