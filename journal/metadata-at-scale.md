# Metadata at ten times the usual size

The aim is that 300,000 channels, of which 3,000 are live, and 2.4 million recordings delay no source, whatever the admin API is asked.

## Loading a mirror

| Option | Result |
| --- | --- |
| One range read | It exceeds any fixed timeout, and its hedges load every member. |
| Pages at a fixed revision | The store keeps a revision for as little as 5 s, so a long load would start again for ever. |
| Pages with `Limit` alone | In a transaction etcd counts the rest of the range for each page, under the lock that writes need: 580 million visits for 2.4 million keys. Read in its source, not run. |
| etcd's `RangeStream` | Its chunks grow to the request limit of 16 MiB, it has no pause, and it cannot carry the condition that detects a recovery. Not run. |
| **Pages at the current revision, beside the watch** | Chosen. The member narrows each range to its first 5,000 keys. A member of release 0.4 gives the same answer, with the count's cost. |

## Lists

| Option | Result |
| --- | --- |
| A cache of responses | It would end linearizable reads, and each new query string would miss it. |
| Only a class at the gate | The gate charges 0.2 ms at a request's start, and the shared read of the head then releases all requests together. |
| **An index, and a turn after the read** | Chosen. Only a search visits all names. A list is charged with its measured time, and one of over 2 ms is followed by an equal pause. |
