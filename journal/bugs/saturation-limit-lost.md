# A new controller forgets that the cluster is saturated

**Found by** the review in [overload](../overload.md), from the code.

**How it showed.** In the controller's model, a successor restored the renditions that its predecessor had shed for full disks or links, and so saturated the servers again. It also ended the refusal of new broadcasts.

**Cause.** Under a working limit no server reports saturation, and the limit was only in the controller's memory.

**Fix.** Every server knows from its last directive whether the limit was active. A new controller that knows so continues from the work that is admitted. No message changes.

**Cost.** A change of controller postpones the next probe for capacity by up to 10 s. A successor that has just started has no directive, and still begins without the limit.

**Test.** `TestSaturationLimitSurvivesAChangeOfController`. It was not run on real servers.
