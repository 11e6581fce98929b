# Metadata at ten times the usual size

The aim is that 300,000 channels, of which 3,000 are live, and 2.4 million recordings delay no source, whatever the admin API is asked.

## Loading a mirror

| Option | Result |
| --- | --- |
| One range read | It exceeds any fixed timeout, and its hedges load every member. |
| Pages at a fixed revision | The store keeps a revision for as little as 5 s, so a long load would start again for ever. |
| Pages with `Limit` alone | In a transaction etcd counts the rest of the range for each page, under the lock that writes need: 290 million visits for 2.4 million keys. Read in its source, not run. |
| etcd's `RangeStream` | Its chunks grow to the request limit of 16 MiB, it has no pause, and it cannot carry the condition that detects a recovery. Not run. |
| **Pages at the current revision, beside the watch** | Chosen. The member narrows each range to its first 10,000 keys. A member of release 0.4 gives the same answer, with the count's cost. |

One of three one-core servers was restarted beside 2.4 million recordings and 48 live channels, one run each. No source was late in any.

| Build | Until it lists recordings | Slowest source |
| --- | --- | --- |
| Pages of 2,000 keys | Over 65 s; 116 s in a run without sources | 1.0 s |
| Without [etcd's busy loop](bugs/large-database-never-restarts.md), pages of 5,000 | 70 s; over 68 s | 1.5 s |
| **Pages of 10,000, decoded without pauses** | About 53 s | 2.1 s, at the crash |

## Lists

| Option | Result |
| --- | --- |
| A cache of responses | It would end linearizable reads, and each new query string would miss it. |
| Only a class at the gate | The gate charges 0.2 ms at a request's start, and the shared read of the head then releases all requests together. |
| **An index, and a turn after the read** | Chosen. Only a search visits all names. A list is charged with its measured time, and one of over 2 ms is followed by an equal pause. |
| A third tree, by viewers | Built first. A new count for each of 300,000 channels took 7.1 s instead of 4.0, the difference under the mirror's lock. The channels with viewers are now a map, which a list scans. |

With 240 clients of the directory page and 30,000 channels, three one-core servers gave 9,800 answers a second (release 0.4.0: 58), and the slowest source took 0.2 s.

## Audit

The times are from one core of a virtual machine whose 32 were all busy, one run each, with 300,000 channels, as many read tokens, 3,000 live channels and 2.4 million recordings.
A loop marked *throttled* pauses for as long as it works, and its time includes that. The causes were read in the code, so most rows have no figure from before.

```sh
go test ./internal/{archive,cluster/registry,scheduling/verification} -p 1 -run '^$' -bench 'Of2400000|Of300000|LossOf' -benchtime 2x -cpu 1 -v
```

| Work | Was | Is | Time |
| --- | --- | --- | --- |
| A page of channels | Visited all | Visits the page, and by viewers those that have any | 0.7 ms; 14 ms if all have viewers; 5 ms for 25,000 |
| A search | Visited all, concurrently | Visits all, one search at a time | 34 ms |
| The status | Visited all channels, and all pools for each pool; each request called every server | Counters; one collection per 50 ms | 0.03 ms for the counts |
| Lists of tokens, pools, workers, recordings and usage | Concurrent, and tokens were sorted under the mirror's lock | Take turns like lists of channels | All tokens: 1.6 s, throttled, in which other lists wait |
| Unread lists, backups and bulk bodies | No bound | A sixteenth of the heap; two; 256 MiB. Then 503 | |
| The gate's share of the admin API | Anybody could use it up | Writes, reads with a token, and anonymous requests have one each | |
| Revoking a token | Visited all tokens under the lock, for each request of a batch | By ID | 3 ms with its commit |
| The file of revocations, after a change of an admin or join token | Visited all tokens | Throttled | 0.4 s |
| A restore's trial run; new viewer counts | Held the read lock throughout, so one write made every lookup wait | Release it every 2 ms | Counts of 3,000: 25 ms; of all: 4 s |
| A restore's batch | Sorted all tokens | Finds one old token | |
| A backup | Sorted under the lock, copied each item, and was one buffer | Copies a tree in constant time, and is streamed, throttled | 5 s and 6 s to collect; 71 s for the command, with 1.2 GB |
| A new snapshot of the registry, after a lag | Decoded every record under the lock | Applies the differences | 2.1 s outside the lock |
| A new snapshot of the catalog | Decoded under the lock | Outside it | |
| The purge, each minute | One linearizable read for each deleted channel | One in all; throttled | 1.6 s |
| A server that lacks the archive's marker | Copied and sorted the catalog for each write | At most once per 25 µs and item, with a heap | 3.1 s, throttled |
| An outage of the webhook receiver | A goroutine and a retry per minute for each channel | 64 goroutines, 640 failures a second; first attempts first | |
| A worker's loss, and each check of pictures | Visited all workers | By approver | 13 ms to add 17,000 and lose 8,000 |
| Expiry of tombstones and read tokens, every 6 hours | Visits all, without the lock | Unchanged | 0.25 s |
| Deleting a ladder | Visits all channels | Unchanged | Not measured |
| `/metrics`, the dashboard's history | No series or sample per channel or worker; eight scrapes at a time | Unchanged | |
| Workers under new names | Sessions, quarantines (1,000) and due times are deleted or bounded | Unchanged | Read, not run |
| Pools | Estimates, usage and three series stay for each pool, which only an admin creates. A check sorts their names | Unchanged | Read, not run |
| `Store.List` | One shard's log, one pool's usage, one channel's status, or one key per shard or server | Unchanged | |

## What remains

These costs are etcd's or the garbage collector's, and grow with the number of keys. Fewer keys, such as one per channel for its recordings, would be another stored format.

- A member compacts at least once a minute, which visits every key: 4 s or more of each member's CPU time with 2.4 million. Once, that made a one-core server beside a restarted one count as slow for 5 s. No source was late.
- A restarted one-core server indexes its member for 30 s, and counts as slow meanwhile. A start of all three took 91 s until they were ready, and another 53 s for recordings.
- The registry of 300,000 channels and tokens loads in 10 s, and takes 500 MB. The catalog's server has about 3 GB.
- `sparecast backup` holds the file in memory, 4.2 GB at this size.
