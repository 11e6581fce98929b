# A lost SRT connection caused `publisher.refused`

- **Found by** an independent test of adoption, by a model.
- **Symptom.** A killed SRT caller caused that event, which used up the one per minute. `publisher.starving` followed after its reconnect.
- **Cause.** SRT's timeouts were no `net.Error`. The frames before the timeout were saved late, so one stall counted as two slow intervals.
- **Fix.** They have their own type. A slow first segment shares its interval with the previous one.
- **Cost.** None.
- **Tests.** `TestLostSRTConnectionIsNoRefusal`, `TestOneReconnectIsNoStarvation`.
