# A full disk in another zone blocked every drain

- **Showed:** with a full disk in the only server of zone y, `server drain` of a healthy server in zone x waited until its segments expired. Never released.
- **Cause:** the draining server waited for a copy in a second zone while that zone had an eligible server, and a full one is eligible.
- **Fix:** once an object is on two remaining hosts, a draining server waits only for servers that `availability.go` calls available: not those that have refused a repair, and not those that writes have found unresponsive. The remaining holders still report and repair the object.
- **Test:** `TestDrainEndsWhileTheOtherZoneIsFull`, `TestDrainDoesNotWaitForAnUnresponsiveZone`.
