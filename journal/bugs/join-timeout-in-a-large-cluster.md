# A busy worker began a handshake every second

- **Showed:** with 72 servers, 50,000 workers that lacked CPU time never rejoined ([run 6](../separate-machines.md)).
- **Cause:** the join timeout doubled only after a pass over all servers.
- **Fix:** it also doubles after every four timeouts.
- **Test:** `TestJoinTimeoutGrowsWithinAPassOverManyServers`.
