# The confined encoder could kill its worker

**Found by** a review of the sandbox, by a model.

**Symptom.** From Landlock 6 on, it could signal the thread that had started it. Before that, `F_SETOWN` reached the user's other processes.

**Cause.** That thread is in the program's Landlock domain, and `fcntl` was unrestricted.

**Fix.** The filter refuses `kill`, `tkill` and `tgkill` for that thread's ID, and any change of a descriptor's owner.

File metadata stays visible: Landlock does not govern `stat`, seccomp sees no path, and the loader needs the call. Hiding it takes a mount namespace, which unprivileged services often may not create. The rules for GPUs, systemd and Docker have still not run, for lack of those.

**Cost.** None.

**Test.** `TestProgramCannotSignalTheThreadThatStartedIt`.

**Expected failure.** `TestProgramSeesNoMetadataOfOtherFiles`.
