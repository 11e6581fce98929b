# Lost streams were missing from a pool's usage

- **Found by** an independent test of workers, by a model.
- **Symptom.** An overloaded slot spent 40 s of CPU time on over 420 aborted streams. Its pool had 7 s used and 0 s discarded.
- **Cause.** Only a delivered part was counted.
- **Fix.** A cancelled stream counts as discarded for the time in which it had an undelivered part, at its share of the worker's slots. The finder's script now has 12.4 s used and 31.9 s discarded, for 39.4 s of CPU time.
- **Cost.** The figure is an estimate: it includes an encoder's wait for its lookahead.
- **Test.** `TestLostStreamCountsAsDiscardedSlotTime`.
