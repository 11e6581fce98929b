# A successor ends jobs early after its own outage

**Found by** random fault schedules in virtual time (seed 299), traced by a model.

**How it showed.** Renditions became gaps 3.5 s after their source's save, and a viewer stalled on the fallback.

**Cause.** A server has no clock samples from its own outage. When it took shards soon afterwards, it dated their saves at the outage's start.

**Fix.** After each outage or slowness it merges the controller's samples, as it did at its start. The cost is one call.

**Test.** `TestSuccessorAfterAnOutageKeepsTheDeadlines`.
