# Promises that the manual had weakened

A review of release 0.4.0's manual, by a model, listed where it narrowed the requirements, or said less than that of 0.3.0. For release 0.5.0 each was compared with the code and its tests.
Tests that are not marked as new were only looked up for this. A promise that is kept is in the manual again. One that is not is a [known issue](../README.md#known-issues) with an expected failure, unless the changelog names the change.

## Kept, and restored

| Promise of 0.3.0 | Evidence | Manual |
| --- | --- | --- |
| A rotation, ban or deletion disconnects within 0.5 s. | New: `TestRotationBanAndDeletionDisconnectAStreamWithinHalfASecond`. The 2 s apply to a server that is cut off. | broadcasting |
| A slow server hands over in about 0.5 s. | New: `TestSlowServerLosesItsShardsWithinAboutHalfASecond`. Delays of 160, 200 and 300 ms took 0.5 to 0.7 s, as the server sees its own late probes. | metadata |
| No promise depends on a wall clock. | The four do not. Certificates did in 0.3.0 too, and have two known issues. | architecture |
| A live channel may always reconnect; a mass start that fits is admitted. | `TestOneTimeCostsOfAMassStartRefuseNothing`. Handshakes are an exception below. | sizing |
| One channel cannot take the others' buffers, workers or disk. | `TestParallelUploadsOfOneChannelAreLimited`, `TestInfeasibleChannelLeavesOthersTheirRenditions`, `TestStalledShardKeepsOnlyItsOwnObjects`. Admission reserves the space that a silent publisher can hold. | sizing |
| Shares of handshakes and offline playlists | `admission/class.go` and `offline.go`. The handshakes' fifth is now divided among four kinds of client, and they wait 3 s instead of 1 s. | sizing |
| Players through joins and long GOPs, and after a long reconnect | The cases `shed`, `missed-deadlines`, `waiting` and `long-reconnect` of `players.test.js` have those limits. | players |
| The watch page waits, gives reasons and keeps settings. | `watch.test.js`, `refusals.test.js` | players |
| `EXT-X-ENDLIST` in all variants together | `TestPlaylistsEndTogetherAfterTheLastEntry`. The changelog names the exception, `RENDITION/filled.m3u8`. | players |
| `AVERAGE-BANDWIDTH`, `VIDEO-RANGE` | `hls/multivariant.go`. The rest of that promise stays in the changelog of 0.3.0. | players |
| A CDN may allow 15 s. | An origin waits 12 s. The 20 s are for HAProxy's retries. | integration |
| Three input errors; late holders; 4 s in a queue | `scheduler/input.go`, `replica/replica.go` | scheduling, storage |
| The workers' limits; synthetic results; any server honours a capability | Unchanged, in the two files that the page names | workers |
| A snapshot every 400 commits | `shard/manager.go`, `TestSnapshotReplacesTheEarlierLog` | architecture |
| A recent broadcast's name is refused. | `TestReplacedBroadcastStaysClosedThroughAReconnectLoop` | broadcasting |
| `server remove` waits for the status. | `Tracker.RemoveServer`, `TestRemoveServer` | operations |
| TLS 1.3 between servers | `pki/load.go` | configuration |
| Uploads continue through a failure beside a drain. | `TestCrashDuringADrain` | storage |
| An RTMP client has 5 s to close. | `TestRTMPClientCanWriteAfterTheEndOfItsStream` | broadcasting |
| Late heartbeats revive no server; commits continue after a healed partition; an outage expires no entry | `TestLateHeartbeatsDoNotReviveASilentServer`, `TestSecondFailureRightAfterAPartition`, `TestQuorumLossAndClusterCrash`. These are cases of the four promises. | guarantees, unchanged |

## Not kept

These got a row and a test. The first five are the costs of earlier fixes, so undoing one would bring back a worse bug.

| Promise | Today, and why | Expected failure |
| --- | --- | --- |
| At most 128 entries | 192 after a takeover, which must neither refuse a segment nor remove an unread one | `TestWindowKeepsItsMaximumLengthThroughATakeover` |
| A broadcast ends at `reconnect_window`. | Up to 20 s later, so that a stream which connects in time continues it | `TestBroadcastEndsAtItsReconnectWindowBesideASilentStream` |
| Certificates last 825 days. | Up to 20 days less, so that a cluster's do not expire at once | `TestServerCertificateHasItsWholeLifetime` |
| `init` replaces no file. | `--add` replaces `ca.crt` to extend its name constraints, and `NAME.zone` for a new zone | `TestInitReplacesNoFileForAnAddedHost` |
| No rendition exceeds its source's peak bitrate. | For a source of about 80 kbit/s it had 18% more. A lower cap lost the picture, and had healthy workers quarantined. | `TestRenditionOfAVeryLowBitrateSourceIsNoLargerThanIt` |
| Under 0.5 dB at a slice boundary | 1 to 2 dB on the manual's clips, and 6 dB on scrolling color bars. Each slice has its own rate control. | `TestQualityChangesByUnderHalfADecibelAtASliceBoundary` |
| No second stall after a reconnect | Kept only after an absence of 7 s or more | `TestRenditionResumesWithAReserveAfterAShortAbsence` |
| A live channel may always reconnect. | Its handshake can time out among viewers' on `listen.http`. | `TestPublisherReconnectsThroughAFloodOfViewersHandshakes` |
| A revoked token stays revoked. | Not if no copy of the revocation remains, which was so in 0.3.0 too | `TestRestoreAfterTheLossOfAllDisksKeepsLaterBansAndRevocations` |

These had their rows already:

| Promise | Row |
| --- | --- |
| No broadcast starts from a request that waited at a paused server. | A request abandoned at a paused server |
| A server's failure causes no stall, and no lowest gap of another owner. | The workers' server in low latency; a very slow takeover; survivors without CPU time; the rare gaps |
| A wrong worker is out in 60 s. | A pool's only worker; a join token's holder; sampling |
| The peak and ten times it | 3,000 channels with all bytes. It has no test, since it needs many machines, and the virtual test of links that are 70% full passes. |
| A connection stays when another server fails. | A stream whose server is cut off; failed links to two neighbors |
| Eight players play. | Players on low-latency channels |

## Deliberate, and named in the changelog

| Change | Release |
| --- | --- |
| A death during a planned restart of three members needs `server recover`. It is a known issue too. | 0.4.0 |
| A second publisher is a standby. One track's jump is followed, which is a known issue too. | 0.4.0 |
| 15 s without a frame; rolling upgrades from 0.3.1 on; the origin secret, status 428, `bN-filled.m3u8`, RTMPS and admission by zones | 0.4.0 |
| A gap comes earlier with slow commits, and later after a takeover. A broadcast ends up to 5.5 s later after a failure. | 0.3.1 |
| A small gain waits 8 s instead of 20 s, as renditions return sooner. Servers whose etcd is late stay ready for 10 s. | 0.5.0 |
| A load balancer has further duties. They are an assumption, not a promise, and had no upgrade step until now. | 0.5.0 |

## Where the manual narrows the requirements

| Narrowing | Verdict |
| --- | --- |
| The promises need room for the failed server's load. | It stays as an assumption. Each case in which there is room, and they fail, is a row. |
| Late sources after starvation, beside a small disk, or on full links | Rows: survivors without CPU time, the small disk, servers without bandwidth. `TestFloodedServersRecoverFromCPUStarvation` is no expected failure any more. Below half of the bandwidth, the sources do not fit. |
| Streams have no acknowledgement. | The protocols have none, and only an acknowledged segment is saved. The loss after a cut is a row. |
| Viewers' playlists answer later than `index.m3u8`. | The hold at a start is a buffer against stalls. The holds after a reconnect, and Chromium's 18 s, are rows. |
| The peak has not passed. | A row |
| The guarantees cover one machine, and 3,000 channels need 5,250 cores. | Both are design targets. With economy settings, 4,650 cores meet the second. A zone's loss and a partition between sites are rows. |
| Stalls without workers, at reconnects, and with GOPs of 2.25 to 3.9 s | The first is a limit in the README, since no lower rendition can exist. The second is a row, and the third is fixed. |
| Stalls on busy servers, in low latency, and without parts | Rows |
| Interrupted downloads, and the faults of single players | Rows |
| Viewers' playlists mark no gaps, against HLS. | [Deliberate](hls-gaps.md) since the first release, and a limit in the README. `index.m3u8` marks them. |
| Late results with slow etcd, links, disks or many tokens | Rows. That of disks has a new test. |
| Gaps in the lowest rendition, and misses before shedding | Rows |
| The checker allows 4 and 8 s for the shed order; a server sheds alone. | The promise still says 2 s, and a channel shows its state once per segment. Shedding alone lasts 1.5 s, or while a failure hides the controller. |
| An edge's older playlist | A new row and test. Separate caches cannot agree without asking the origin each time. |
| A recovery drops commits; a memory error is served. | The first is fixed, and the second is a row. |
| Long GOPs, fewer renditions for some sources, and bundles | A server cannot cut inside a GOP without decoding; the older picture is a row. An oversized source is a stated limit. [Bundles](bundles-and-slices.md) are deliberate, and jobs stay independent. |
| The edge served banned segments while no origin answered. | Fixed |
| Exceptions for sound and pictures | Rows under "Media" |
