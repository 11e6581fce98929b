# Uploads stopped when another file took the metadata's reserve

**Found by** an independent test of the last fixes, by a model. It was a regression of [smaller files](file-size-fills-small-disks.md); no release had it.

**How it showed.** On 2 GiB filesystems, another file took all available space and half of the reserve. Uploads got 503 after 40 s, and broadcasts ended. 0.3.0 carried on.

**Cause.** The store could not grow, and held only what its load had needed in the last 20 s. That need varies by several files. Once a write is refused, the windows stop sliding, so little expires.
Spares that were unused for 20 s were also removed, and never regained. In 0.3.0, the rounding to files of 64 MiB left room by chance. [Two earlier patches](small-files-regressions.md) only stopped files from shrinking.

**Fix.** A store that has objects keeps spare files of 64 MiB, or at most a sixteenth of its capacity, and allocates them in advance. Letting it grow into the reserve was rejected: that would stop etcd instead.
The same run then saved 423 sources without a delay.

**Cost.** Up to 64 MiB per server, which the disk metrics count as used. A load that grows by more is still refused, as on any full disk.

**Test.** `TestVaryingLoadContinuesWhileTheReserveIsInUse`.
