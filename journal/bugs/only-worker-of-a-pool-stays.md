# The only worker of a pool stayed with wrong pictures

- **Showed:** a worker of pool `ci` inverted its pictures beside three right ones of `default`, and still published after 75 s. The status asked for two other workers. Never released.
- **Cause:** [another pool has one vote](../votes-by-pool.md), a removal takes two, and `ci` had no other worker.
- **Fix:** such a check ends by asking the accused worker. If its result differs from the source and its built-in sample fails too, it admits the fault, which is its pool's vote. The status explains the votes.
- **Limit:** a worker that denies its fault stays. A right worker that one token falsely accuses gives the same verdicts. After two disputed checks, the status names the worker, the accusing pools and the remedy, and `SparecastWorkersDisputed` fires.
- **Test:** `TestOnlyWorkerOfAPoolIsRemovedAfterAdmittingItsFault`, `TestOnlyAFaultyEncoderAdmitsThatItsOwnResultIsWrong`, `TestWorkerThatDeniesItsFaultIsReportedUntilItIsRight`.
