# The server takes only pictures from a worker

## Problem

A worker copied the source's audio and captions into its results, and nothing compared them. With one faulty worker of three, 18 of 68 segments were silent.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A digest from ingest, compared with each result | It needs a new field in the log and in capabilities, which 0.3.1 reads by position, and one digest for each possible slice. It covers only what our parser sees, while a player may also read a second track or bytes after a damaged header. |
| Compare with the source, byte for byte | Any difference between two releases' demuxers would quarantine right workers, on a source that a publisher chooses. |
| **Build each rendition from the source and the worker's slices, SPS and PPS** | Chosen. Nothing else of a worker's bytes is published, so there is nothing to compare. Joining slices already rebuilt most results. |

Workers still send audio and captions, for servers of 0.3.1. For a right worker's whole segment the server makes the same bytes, so a repeated upload is still recognized. A worker with wrong audio is not quarantined: its pictures are used, and checked as before.

## Cost

`BenchmarkServer`: validating and joining the whole ladder of one 1080p60 segment, on 4 shared AMD EPYC vCPUs, three alternating runs. It leaves out reading the source, which is normally in memory.

| Results | 0.3.1, ms | First version, ms (one run) | With pooled storage and no second validation, ms |
| --- | --- | --- | --- |
| Two slices | 5.4-6.0 | 9.3 | 5.4-5.5 |
| Whole | 1.0-1.2 | 8.7 | 4.9-5.5 |

The old join validated each part again, and then its result. Each upload that completes jobs reads the source once, so a ladder in two bundles pays that twice. The synthetic encoder's path is unchanged.
