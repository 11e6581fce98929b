# What operators see

## Problem

The dashboard said "Healthy" after its server had died, and "1 server down" with two of three dead. It and `sparecast status` each had their own rules.
A channel's evidence was its playlist window of 25 s, without times. `channel list` took 22 s at 100,000 channels.

## One diagnosis

`Status.Diagnose` in Go now produces the problems for both. The page adds only what needs the history (missed deadlines, input errors) and its own connection.
Without a quorum no heartbeat is observed, so a server that does not answer the status call counts as down too.

## A channel's last 15 minutes

| Option | Size for 30,000 channels | Outcome |
| --- | --- | --- |
| In the shard's log | 225 segments per channel in every snapshot | Not built: it loads etcd and slows each takeover, for data that may be lost. |
| In the owner's shard state | As below | Not built: a takeover erases it, and that is when support needs it. |
| 12 bytes per segment on each server | 81 MB, computed | Not built: the page would still have to group the segments. |
| Runs of equal outcomes on each server, merged when read | 9.4 MB steady; 194 MB if four renditions change with every segment (measured) | Chosen. A server's restart loses its part, and the page says which segments have no record. |

## Listing 100,000 channels

Alternating runs over loopback, on 20 shared vCPUs at a load average of about 100, so the times are high.

| Version | Seconds |
| --- | --- |
| 90693ca: each page of 1,000 sorts all channels | 20.0, 21.7, 21.5 |
| Each page sorts only its candidates | 13.3, 9.7, 14.6 |
| The same with pages of 25,000 | 2.9, 4.0, 2.8, at a load average of 130, beside 32.3, 34.7 and 28.0 for 90693ca |

I had guessed that the sort was nearly all of the time. Visiting the mirror's hash table costs half of it. An ordered index would help only unfiltered lists, because each page has `total`.

## Demand against capacity

The status once showed 695% where CPU time implied 240%. With the scheduler that learns the decode's cost, I could not reproduce that. One FFmpeg demo channel alone used 0.86 to 1.05 cores.
Four of them on two workers, which got 1.07 to 1.30 cores of the busy machine, imply about 290 to 350%; the status showed 243, 269 and 276%. Nothing was changed.

## Restoring deleted channels

Tombstones expire, so a cluster cannot say which of a backup's channels were deleted. The command therefore lists all that are missing, unless the cluster is new.
"Has no channel" is not enough for that, since all may have been deleted; a token with the backup's creation time identifies the same cluster.
The check is in the client, because an older server would ignore a `dry_run` parameter and restore.
