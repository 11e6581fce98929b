# Bans and evidence in the shard's log

## Problem

[Recordings](recording.md) were decided in the log, but bans were not. The owner's memory had the history, a poll marked the items, and one attempt copied the evidence.
Independent tests found a bug in each step: a short ban was missed, a restart repeated an old one, a move lost the history, and a mass ban lost its oldest minute.

## Decision

- **The history is state.** A snapshot has the sources that have left the window. A change carries what it takes from the history, so replicas may forget segments at different times. Only the departure of a whole window is committed, because that decides what a ban covers.
- **A ban is pending while a recent segment precedes it and is in no `ChangeBan`.** That needs only `disabled` and the revision of the latest lift, so any number of short bans are one. `ChangeBan` fixes the range of windows, and starts the evidence.
- **Evidence is a recording** without renditions. It shares the uploads, pages, gaps, counters and fencing. It leaves the log after the catalog has marked the banned items.
- **A reader of an item that is older than the latest lift** asks the owner for the ranges that are pending or in the log, and then reads the catalog. The answer for one lift never changes, so it is cached.

Below format version 5, each owner applies `ChangeBan` only to its memory, with the ID that release 0.4.0 derives. Other replicas ignore its later changes, as for any unknown recording. A successor that finds that ID in the catalog keeps it, also in version 5, and bans nothing further if the evidence is complete.

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who fixes the banned broadcasts? | The owner | The request that bans would need the owner, so a ban could fail. A revision in the registry is not enough, since a clip does not know when its broadcast ended. |
| History in snapshots | Sources, as differences: 1,520 bytes for two minutes, beside 1,086 for a timeline without results | With renditions it would be about three times that, for every live channel at each takeover. |
| Keeping segments until they are copied | 5 s beyond `retention`, and copies to the spool in the order of expiry, which only has to keep up with the ingest | A hold on the floor takes up to 4 s to reach the stores, so it needs the same margin. It also pins the log files of other channels. |
| Keys after a recovery | A new recording | A checksum in each key leaves viewers' URLs with two contents, and one ID with two indexes. |
| Pages during an outage | The owner spools them again | Reading them from the owner's memory ends with that owner. Always spooling them fills the reserve with superseded ones. |
| Large evidence as MP4 | Two passes, stored in chunks | Several items per ban would change what the newest one exports. |

## What failed

- With one bound for a channel's pending segments, a recording that could store no page used all of it, and its successor lost every segment. It now ends at half.
