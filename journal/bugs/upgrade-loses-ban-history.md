# After an upgrade, a ban missed a broadcast that had just ended

**Found by** an independent test of an upgrade with all servers stopped, by a model, as one clip that played after a ban.

**Symptom.** A broadcast ended 70 s before the upgrade of a busy cluster, and its channel was banned afterward. Its recording and clip returned at the lift: 18 items of 40 channels. An idle cluster passed.

**Cause.** A snapshot of format version 4 [has no history](history-is-lost-when-a-shard-moves.md), and a busy shard has replaced its log with one. A rolling upgrade has the same gap.

**Fix.** For items of that format the catalog stands in. The server that answers a ban withdraws all windows from the first one on whose recording became ready, or whose live clip was cut, within `retention`.
That takes the wall clock, because those items have no revision for their end. In two such runs 2 and 8 items remained, all of bans that release 0.4.0 had answered just before its stop.

So each server also looks for such items every second, until none can be recent, and withdraws those of channels with a later ban, lifted or not. That needs no time of the ban:
it precedes now, so an item from the last `retention` is from the `retention` before the ban. The item's last write must also follow the oldest checkpoint, since the upgrade may have raised `retention`.
Comparing the checkpoint's age with the wall clock instead left clips in 3 of 4 runs, because that age omits the downtime. With revisions, 3 of 3 runs left no item.

**Cost.** A ban reads etcd once more. For `retention` after an upgrade, it reaches further back by the time that a recording needed to become ready.
While releases are mixed, and until `retention` afterward, each server reads etcd up to twice a second, and visits its copy of the catalog. The passes are 5 s further apart for each million items.

**Test.** `TestBanWithdrawsTheRecentWindowsOfFormatVersion4`, `TestBansOfRelease04CoverTheRecentWindowsThatPrecedeThem`, `TestBanHidesARecentRecordingOfFormatVersion4`, `TestStartAppliesAnEarlierBanToARecordingOfFormatVersion4`.

**Open.** A ban that release 0.4.0 answers covers only the newest broadcast, and none that has left the playlists if its owner stops before it has marked that.
The new release hides the others only if it starts within `retention` of their end, and about a second after its start.
Such a broadcast gives no evidence. If it is unrecorded and its clips are older than `retention`, they return: neither the snapshot nor the catalog says whether it ended a minute or an hour ago,
so only hiding every channel's last broadcast would cover them. `TestBanAfterASnapshotOfVersion4CoversAnEndedBroadcast` shows the missing history.
