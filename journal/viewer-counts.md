# Viewer counts and status samples in a large cluster

## Problem

A site reports all viewer counts every few seconds. Each count was a field of its channel's record, so 30,000 counts were 30,000 conditional
writes of about 250 bytes, and every server decoded each as JSON. At 100 servers and one report in 5 s, that is 600,000 events and 150 MB a second.

Every server also asked every server for its status every 4 s, for the dashboard's charts: 2,500 calls a second at 100 servers.

## Options for the counts

| Option | Finding |
| --- | --- |
| Send each count only to its shard's owner, outside etcd | Not built. A successor would rank its channels by no count until the next report, and the channel list and backups, which sort by and contain the counts, would have to ask every owner. |
| Store a count only when it has changed by 25%, as the cut line does | Not built. `GET` would no longer return what was written, and small channels change by more than that in most reports. |
| Pages for all writes of a count | Not built. Sites that write one channel at a time through several servers would conflict on the pages. |
| **256 pages of 12-byte entries for bulk updates, over the records' counts** | Chosen. Reads stay linearizable, and a mirror searches a page without decoding it. A report of 30,000 counts is 256 events and 0.5 MB per server. |

Twelve idle servers on ten cores of a busy AMD EPYC VM got 30,000 changed counts every 5 s, three times per run. The runs alternated. CPU time is that of all servers and etcd, less the idle rate just before.

| Release | Seconds per report | Core-seconds per report |
| --- | --- | --- |
| 0.3.1 | 1.8 to 2.2; 4.8 to 6.0; 1.5 to 1.7 | 10.4; 9.6; 9.2 |
| With pages | 0.16 to 0.21; 0.13 to 0.17; 0.20 to 0.37 | 0.7; below the idle rate's noise; 0.9 |

Until the format version is 4, a bulk update still writes records, because servers of 0.3.1 do not read the pages.

## The status samples

The first three live servers by name sample the status, and any server answers with the longest of their timelines. etcd's members were the other candidate;
a cluster whose members store only metadata would have had none. The gauge of conflicting settings now rises only on those three, which its alert's `max` allows.
