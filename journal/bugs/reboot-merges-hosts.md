# After a reboot, a one-machine cluster with a dead server saved nothing

- **Showed:** servers on 127.0.0.11 to 13, one of them dead. After a reboot, every upload got 503. Never released.
- **Cause:** the dead server's old boot ID counted as a second kernel, so the two live ones, which share a kernel, became one host.
- **Fix:** each heartbeat states whether all servers run on its writer's kernel. If a dead server's last one says so, its boot ID counts as unknown.
  Ignoring every dead server's ID would confirm two copies in containers on the last of two machines.
- **Test:** `TestDeadServerCountsAsASecondKernelOnlyIfItSawOne`.
