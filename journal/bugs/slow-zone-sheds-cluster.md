# One slow disk in a zone's only server shed renditions everywhere

- **Showed:** with 0.8 s per sync on that server, 41 entries were shed or missed in 37 s, and a new broadcast was refused for "100% of its bandwidth". Never released.
- **Cause:** every write waited for that server, which counted as unresponsive only after one put of 2 s. The wait counted as each writer's own latency, so all were saturated.
- **Fix:** a write's latency ends when two hosts have a copy. A server is unresponsive after 2 s without a timely put, and the status names it ([design](../copy-placement.md)).
- **Tests:** `TestSlowDiskOfAZonesOnlyServerCongestsNoWriter`; for the opposite errors, `TestOccasionalSlowSyncsKeepCopiesInTwoZones` and `TestSlowDisksEverywhereAreCongestionAndKeepTwoZones`.
