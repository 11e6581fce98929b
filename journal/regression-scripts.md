# The scripts of earlier bugs, before release 0.5.0

Independent tests, by models, showed most bugs with a script that runs the unchanged programs as separate processes, and fails while the bug exists.
A model reran 219 of those 222 scripts to find regressions, and found none. The scripts are not in this repository.

| Scripts of | Count | Passed | Failed | Not run |
| --- | --- | --- | --- | --- |
| Release 0.4.0's losses, leaks and wrong answers | 99 | 97 | 2 | 0 |
| Release 0.4.0's limits and freezes | 17 | 14 | 1 | 2 |
| Release 0.3.0's bugs | 64 | 63 | 1 | 0 |
| Defaults, load and publishers, with OBS | 19 | 17 | 1 | 1 |
| Bugs found since release 0.4.0 | 23 | 21 | 2 | 0 |

The table has each script's last run. Most ran once, on 0817ff25, and four only on later commits (fbc1f186 and 589f46ae).
The 113 scripts that had passed side by side within 45 s ran again on 589f46ae, and all passed.

All ran on four shared vCPUs with their data on a tmpfs, so they say nothing about slow disks. Most ran side by side, each in its own network namespace.
Those that measure the servers' CPU time ran one at a time, with one CPU for their clients, where the scripts of limits ask for five.
No control was run, and no changed script was tried on the release that had its bug.

## Failures

Each failed alone on 589f46ae, and all but the last had run and failed on 0817ff25 too.

| Bug | Result | Class |
| --- | --- | --- |
| [Sync samples of open GOPs](bugs/open-gop-mp4-has-one-sync-sample.md) | A keyframe seek to 29 s starts at frame 0. | Known issue |
| [Read-only secrets](bugs/read-only-secrets-refuse-first-token.md) | The token gets 401, with the remedy. | Known issue |
| [A death during a planned restart](bugs/old-disk-defeats-proof.md) | Three members need `server recover`. | Known issue |
| [A drain beside full spools](bugs/drain-fills-other-spools.md), two scripts | The drain fails with its remedies. The spools return to their former usage, and later bans keep their evidence. | Known issue |
| [The origin secret on the workers' port](bugs/origin-secret-on-worker-port.md) | Public video plays on `listen.http`; `/metrics` gets 403. With `allow_direct_playback=false` the script passes. | Documented default |
| [Ended channels' load](bugs/ended-channels-load-servers.md) | In two runs, admission's mean CPU usage was 0.187 and 0.210, 36 s after 120,000 broadcasts; the limit is 0.178. No source was late; the slowest took 4.1 and 2.3 s through the pause. b0751df0 had 0.187 and 2.0 s. | Known issue |

## Failed first, and passed later

| Bug | First run | Second run |
| --- | --- | --- |
| [The watch page's start with short GOPs](bugs/watch-page-stalls-after-a-short-first-segment.md) | Stalls of 1.1 and 1.2 s, then a known issue | No stall, after the fix a0a480fb |
| [A distant worker's penalty](bugs/stall-leaves-worker-penalized.md), [an unreachable delegate](bugs/unreachable-delegate.md) | No verdict: too little CPU time for the ladder before the fault | Passed alone |
| [A pause during a list](bugs/pause-blocks-lists.md) | No verdict: after its fifth pause, the server was not ready within 30 s | Passed with a timeout of 110 s. Each relapse [doubles that wait](bugs/slow-server-returns.md), up to 100 s. |
| [A removed member](bugs/removed-member-blocks-upgrade.md), [a paused old server](bugs/paused-old-server-rejoins.md) | They waited for format version 4 | Passed with version 5 |
| [An unreadable archive](bugs/unreadable-archive-counts-as-healthy.md) | No verdict: Prometheus had no credential | Passed with one |
| Six scripts of the archive | No verdict: their S3 server was not on `PATH` | Passed |

## Other changed scripts

All of these passed.

| Bug | Change |
| --- | --- |
| [A video pause](bugs/video-pause.md), [a low frame rate](bugs/low-frame-rate.md), [dropped frames in `push`](bugs/push-dropped-frames.md) | They counted repeated pictures as wrong. Now only the last picture, or one that lasts over 0.5 s, may repeat, and its first PTS counts. All sound is then kept, and within 0.1 s of its picture: the 6 s that the first script reported on release 0.4.0 are not reproduced. |
| [An abandoned admin write](bugs/abandoned-admin-write.md) and [an upload after a key's rotation](bugs/upload-outlives-key-rotation.md), two scripts each; [a deletion during a restore](bugs/restore-revives-deletion.md) | The client sends `If-Match`. In three scripts it does so only after a 428, so every write that may be unconditional still is. |
| [Changes after a recovery](bugs/revisions-after-recovery.md) | Successive uploads to one channel have `takeover=true`. |
| [The only member's rollback](bugs/rollback-of-only-member.md) | It starts from 0.3.1, and from 0.4.0, since 0.2 has no rolling upgrade. |
| [Members with only metadata](bugs/metadata-only-members.md), [the alert for late sources](bugs/source-late-alert.md), and the scripts of limits | `/metrics` is read with a token. |

The script of [two broadcasts around an outage](bugs/outage-joins-two-broadcasts.md) only prints, and counts as passed: in all ten channels, the ban hid the second broadcast alone.

## Not run

| Bug | Needs |
| --- | --- |
| [The scheduler's collapse](bugs/scheduler-stays-collapsed.md) | 24 CPUs |
| [A restart with a large catalog](bugs/large-catalog-breaks-a-restart.md) | 16 GB |
| [A survivor's collapse after a server's loss](survivors.md) | Five CPUs |
