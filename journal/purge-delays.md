# Purges after a restore or a change of the retention

## Problem

A purge cannot be undone. Release 0.4.0 applied the controller's `archive.retention_days` to every item once a minute. Four tests lost recordings within 60 s:
two through a restore into a second cluster, and two through a restored setting. A rehearsal and a real loss send the same requests, so the cluster cannot tell them apart.

## Options

These were compared by reasoning, against the four cases. Only the last was built.

| Option | Why not |
| --- | --- |
| Only carry the retention in the backup | Earlier backups lack it, and a deletion in the copy still purges the original's files. |
| Refuse a restore without a flag | It breaks the documented recovery when it is needed most. |
| An owner's heartbeat in the bucket | A stopped original looks like a lost one, and 0.4.0 writes none. |
| Equal `cluster_id` means replacement | A rehearsal may use a copy of the configuration. |
| A deadline in each item | One setting would rewrite a million items. |
| One record of the cluster | Chosen. |

## Design

`v1/archive/purge-state` has the retention that purges apply, a pending shorter one with its start, and whether a confirmation is outstanding.

- Each pass asks the live servers for their retention, and takes the longest. A longer one applies at once. A shorter one applies after 24 hours, and each further shortening restarts them.
  Meanwhile the earlier value still expires items. A change that is reverted between two passes, a minute apart, goes unnoticed.
- Without the record, the earlier value counts as for ever. So the first start purges nothing that the previous release kept.
- A restore sets the flag before it adds or deletes an item, and a pass reads the items before the flag. Inherited items have a negative order, so they need no new field.
- The confirmation starts another 24 hours, because an earlier backup does not say which retention the original had.
- A restore never shortens the retention to a value that only the original's configuration file had. It reports the difference.

## Cost

One read of the store and one call to each server per minute. The operator has one more step after a real loss, which the restore and the status name.
