# Two drained servers get both copies

**Found by** an independent test of the storage fixes, by a model, before their release.

**How it showed.** Two of five servers were drained, and the other disks then passed 95% without refusing a write. New segments had both copies on the drained servers, which their operator was about to stop.

**Cause.** The [rule that spares nearly full disks](drain-fills-other-disks.md) chose a draining substitute for each copy.

**Fix.** It substitutes at most one draining server in a write.

**Cost.** With several drains, the other disks fill sooner. Once they all refuse a write, the draining servers remain its last resort, and the status says to stop no further server.

**Test.** `TestNearlyFullDisksKeepACopyBesideTwoDrainingServers`.
