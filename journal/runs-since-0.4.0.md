# Runs of the fixes since release 0.4.0

All ran on one machine of 32 vCPUs, most on 3 to 8 of them beside other work. Nothing was measured at full counts, so the fixes' effect on takeovers and CPU time at scale is unknown.

## Independent tests

Each was run by a model that had not written the code, on real processes. The files in `bugs/` have each find.

| Part | Finds | Still open |
| --- | --- | --- |
| Before the fixes: the core, with RTMP, SRT and TLS | 11 | None |
| Before the fixes: clients and proxies | 9 | A new audio format inside a GOP, reduced |
| Before the fixes: the operator's tools | 11 | A leader's clock outside the certificates' validity |
| The fixes of access | 5 | HAProxy and a file near 100 kbit/s |
| Of recordings and bans | 7 | A ban at a shard's move during the upgrade |
| Of backup, restore and the metadata | 6 | None |
| Of the spool and the bucket | 4 | None |
| Of publishers and takeovers | 5 | A very slow segment is repeated |
| Of sound and pictures | 6 | A repeated PTS, and two cases of MP4 files after lost packets |
| Of the corrections to recordings, restores and access | 4 | None |

**Not tested independently:** the corrections that followed the last four rows, the watch page and dashboard, the upgrade beside a removed member, `server recover` after release 0.2, package `wallclock`, and a returned vote beside a failing disk.
Every one of these tests found new bugs, many of them caused by the fixes, so more are likely.

**Untried leads, by reading**

- `peer/stall.go` counts whole messages, so a large one on a narrow link may look like a stall.
- Files that wait for a session get an unread 503 if their server drains.
- An SRT shutdown just after the start of a pause of over 3 s counts as a timeout.
- `findEvidence` does not wait for the catalog to load. A live clip just after a deletion copies the deleted recording's segments.
- Once all other disks refuse writes, both copies can go to two drained servers.
- A retried `token create --admin` leaves a permanent token that nobody has.
- `codec/aac` can now decode, which [joined raw AAC frames](rtmp-framing.md) need.

## Scripts and suites

| Run | Result |
| --- | --- |
| The finders' 97 scripts on losses, leaks and wrong answers (73c9da7f) | 90 passed. Two passed later, after their fixes, and two with a setup for format version 5 or a credential for `/metrics`. Three show known issues: the newest playlist's last entry, sync samples of open GOPs, and read-only secrets. |
| Their mass ban, and large backup at the limits (484021e4) | Passed |
| Their latency setting, with a credential | Failed once on a shared core, by the server's CPU figure. It then passed twice. All three admitted 255 broadcasts, as the control does. |
| `TestRandomFaultsKeepTheArchive` | Seeds 1 to 60 passed (6bad0329). On release 0.4.0, 7 of 12 fail. Its first form waited for a repair without writing, which a failing disk never ends. |
| `make test-upgrade` (6dea0a68) | Passed for all four releases |
| The stages of `.ci/run` on 6 cores (b4ff62ba) | One failure, `TestSuccessorOfADeadMemberIsAdded`: [a real bug of a fix](bugs/old-disk-defeats-proof.md). The package then passed 4 times, and 30 rounds of random faults. |
| `.ci/run` on 32 cores (86b8596d) | `TestAdmissionFollowsTheLatencySetting` admitted nothing. Its limit was 0.15% of the simulated memory, and admission measures the heap of all parallel tests. A ballast of 1.5 GB reproduced that, and the simulated machine now has more memory. No second reader has checked this change. |
| The 52 new virtual tests, 6 times | Passed |
| Virtual `TestRandomFaults`, seed 12 | One gap in a lowest rendition in 3 of 50 runs, and in 2 of 50 before the fixes. Untraced. |
| The players' `faults`, `joins` and `parts-faults` | Each stalled once beside builds on 3 cores, and passed alone. Untraced. |

Not run: `make test-faults`, `test-overload`, `audit`, and the whole of `test-players`.
