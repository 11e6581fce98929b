# Deadlines across a change of owner

## Problem

A result's deadline has two limits: 7.5 s after the save, and 7.5 s after the playlist's previous append. The starting design dropped the second one
after a change of owner, because a successor did not know when the previous entry was listed. The audit saw 11.2 s between two appends when
workers were lost during a rebalancing, with no server failure, and players stall near 12 s. `TestHandoverKeepsTheAppendInterval` reproduces it in virtual time: 11.4 to 11.6 s.

## Dating an append

A batch's revision dates its records, but a snapshot drops it. Only the third option was built.

| Option | Verdict |
| --- | --- |
| Store each entry's revision in the snapshot | A new format version. In a rolling upgrade, a server of the previous release could not load a shard from an upgraded one. |
| Estimate it from the save or from the result's key | Up to 7.5 s early for a gap, and 4 s for a result that waited for its predecessor. That would close jobs that are on time. |
| **Delete the log before a snapshot 7.5 s later** | Exact to the revision clock's 200 ms, with the same bytes. The longest log grows by one snapshot and 75 batches, from 400. |

A replay keeps the state that it has built, and skips a channel's later snapshot. The test then gives at most 7.6 s, with and without a snapshot.
After a handover from a server of the previous release, the entries in a fresh snapshot have no date, and only the first limit applies to them.

The audit, with three rounds of worker loss in a rebalancing and a graceful restart (seed 4, 5 cores of an AMD EPYC VM, one run each), had 35 intervals above 8 s
before and none after. Of the 12 that it printed, all were around the restarts, and the longest was 9.6 s. Missed entries rose from 47 to 65 of about
21,000, with none in 160p30; the second build also has another scheduler change.

## After a failure

A failed owner's workers must reconnect, and their results wait for the takeover. The second limit could refuse results that are about to arrive.
Three builds were compared: the first limit only, both limits, and both with at least 2 s after the takeover.

| Run | First limit only | Both | Both, 2 s of grace |
| --- | --- | --- | --- |
| `sim`, `server-faults.yaml`, seeds 1-3: `append_interval_ms_max` | 7,923 / 8,646 / 8,597 | 7,558 / 8,029 / 7,556 | 7,942 / 8,524 / 7,942 |
| Missed entries | 49 / 42 / 44 | 45 / 60 / 48 | 43 / 51 / 50 |
| The same at load 1.1: `append_interval_ms_max` | 7,626 / 7,967 / 7,747 | 7,634 / 8,024 / 8,480 | 7,634 / 8,016 / 8,473 |
| Missed entries | 645 / 645 / 771 | 701 / 685 / 628 | 660 / 819 / 646 |
| `bench`, 400 channels, load 1.1, five server failures, one run: `append_interval_ms_max` | 8,481 | 8,784 | 8,184 |
| Missed entries | 445 | 396 | 255 |
| 160p30 gaps in all these runs | 1 | 0 | 0 |

`bench` ran on 5 cores with payloads at 0.2%. A first attempt ran the three builds at once, saturated the cores, and had 44 to 60 violations in each; it was discarded.

The differences are within the spread between seeds, so the second limit does not measurably shorten a failover's longest interval. The likely reason is that an entry that falls due during
the takeover cannot be listed before its end, whatever its deadline. The grace stays: takeovers at full counts on separate machines took up to 3.1 s, and a 160p30 job has as little as 3.5 s
under the second limit. That case was not run again.
