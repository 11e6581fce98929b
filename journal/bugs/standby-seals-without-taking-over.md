# A stream that kept its turn repeated up to 3.5 s

- **Found by** an independent test of histories, by a model. Release 0.4.0 has it too.
- **Symptom.** A low-latency channel had a standby, and the live stream's server was paused for 1.5 to 2 s. The stream continued, but its open segment's frames were listed twice.
- **Cause.** The standby's first segment had the turn, so the owner sealed the open segment in a commit of its own. It judged the standby again 100 ms later. If the incumbent had reported by then, the standby was refused, and the incumbent saved the sealed segment again, whole.
- **Fix.** The segment that has caused the seal keeps its turn. Its request stays first in the channel's queue, so no save of the incumbent comes between them.
- **Cost.** In that case the standby now takes over, as it does without parts.
- **What remains.** The decision is not stored. If the owner fails between the two commits, or the rate limit refuses the standby, the incumbent can still repeat its segment.
- **Test.** `TestFirstSegmentThatHasSealedAnotherKeepsItsTurn`. The expected failure `TestFirstSegmentThatHasSealedAnotherKeepsItsTurnThroughAChangeOfOwner` shows what remains.
