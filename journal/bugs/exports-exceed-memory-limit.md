# Admins' exports did not count toward `limits.memory`

**Found by** an [audit of playback](../playback-audit.md), by a model.

**Symptom.** A server with 400 MiB accepted 1,281 exports that nobody read.

**Cause.** Only viewers' downloads reserved memory.

**Fix.** An export reserves its download's buffers, its largest segment and its index, from a budget that viewers cannot use up. One export always fits.

**Cost.** Further exports get 503.

**Test.** `TestUnreadExportsStayWithinTheMemoryLimit`.

**Parallel commands.** A further test found that 7 of 16 parallel `recording export` commands then failed. The refusal now has `Retry-After`, and the command asks the servers in turn for up to 30 minutes. The same test covers that.
