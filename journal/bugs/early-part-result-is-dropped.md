# A part's result was dropped if it came before the scheduler's tick

- **Found by** an independent test of workers, by a model, as a lead from reading the code. A test with a real dispatcher and worker confirmed it.
- **Symptom.** A worker that encoded a part within 10 ms lost that result. A segment's last part was then encoded again, and after any other, the next result would have taken its index.
- **Cause.** A worker is sent a part at once, but the scheduler learns of it at its next tick, and refused a result for a part that it did not know.
- **Fix.** The dispatcher gives the scheduler a segment's latest state before a result of it.
- **Cost.** None.
- **Test.** `TestResultThatPrecedesTheSchedulersTickContinuesItsStream`.
