# `push` exited after an outage that began with a segment's first part

**Symptom.** An independent test, by a model, lost the servers' packets to `push` for 60 s. In low latency mode, 6 of 16 publishers then exited with 410, `index has left the playlist window`.

**Cause.** The first part was committed, sealed as a segment, and expired. `push` recognized a seal only once it had the receipt of a part.

**Fix.** Any upload of parts that finds its index complete or expired moves the whole segment to the next index.

**Test.** `TestPushRepeatsASegmentWhoseFirstPartExpiredUnacknowledged` in `test/virtual`.
