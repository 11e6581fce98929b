# Review against specifications and upstream source

The playlist, origin, RTMP, SRT, MPEG-TS, segmenter, ingest, FFmpeg and metadata packages were read by
someone who had written none of them. Figures are from a 32 vCPU AMD EPYC VM with a load average of 30 to 40.

## Sources

| Area | Read or run | Not read |
| --- | --- | --- |
| etcd 3.7.4 | `mvcc/watchable_store.go` and the send loop of `v3rpc/watch.go` | The raft library; its rules were applied from memory. |
| SRT | gosrt 0.14.0 (listener, handshake, receiver); libsrt's rejection codes | libsrt's sender |
| RTMP | FFmpeg's `rtmppkt.c`; an old `flv-mux.c` of OBS; Enhanced RTMP's ModEx as other implementations quote it. OBS 29.0.2 and FFmpeg 5.1 and 9.0.2 were run. | Adobe's text (from memory); NVENC |
| HLS | Quotations of RFC 8216, 4.1 and 6.2.2, and of the second edition's blocking reload | The rest of both texts (from memory) |
| MPEG-TS | FFmpeg's demuxer and decoder were run on all output. | ISO/IEC 13818-1 (from memory) |
| RTMP, second reading | FFmpeg 5.1.9 `rtmppkt.c`; OBS 29.0.2 `flv-mux.c` and its librtmp's sender and command handler; Adobe's 5.3.1.2.4 and 5.3.1.3 as other implementations quote them | The rest of Adobe's text |
| MPEG-TS, second reading | FFmpeg 5.1.9 `mpegts.c`; libdvbpsi 1.3.3 `dvbpsi.c`; the start of Chromium 156's ADTS frame search | The standard's text; TSDuck |

## Mismatches that were fixed

| Assumption | What is true | Fix | Test |
| --- | --- | --- | --- |
| SRT payloads are whole transport packets. | A payload may have 1,456 bytes, and late ones are skipped. | Resume at the next sync byte. | `TestStreamResumesAtATransportPacketAfterALoss` |
| An acknowledged SRT packet is delivered. | gosrt discards packets once 1,024 are unread, and a session may wait 10 s for the owner. | A queue of 16,384 packets. | `TestAcknowledgedPacketsReachALateReader` |
| SRT's 120 ms of latency is enough. | See below. | At least 1 s. | Measured only. |
| An SRT rejection is 1000 plus any HTTP status. | 1410 is not in use. | 1404. | `TestGoneIsRejectedAsNotFound` |
| A first segment gives a usable `BANDWIDTH`. | The peak is over runs of at least half a target duration. One keyframe of 20 ms set 80 Mbit/s for a whole broadcast, and runs of short segments were understated. | Measure runs. | `TestBandwidthIsMeasuredOverRunsOfSegments` |
| Three decimals suffice in `EXTINF`. | 250 frames at 60 fps drift by 0.29 s per hour. | Six, where needed. | `TestDurationsDoNotAccumulateRoundingErrors` |
| 36.5 s covers a removed segment. | The segment plus the longest playlist is up to 45 s. Only a short `retention` was affected. | 45 s. | `TestRemovalGraceCoversTheLongestPlaylist` |
| `_HLS_part` can be ignored. | Without `_HLS_msn` it must get 400. | 400. | `TestResponses` |
| RTMP publishers send no aggregate message. | The specification allows them. | Split them. | `TestAggregateMessageIsSplitAndShifted` |
| A FourCC follows an enhanced header. | ModEx fields may come first. | Skip them. | `TestLegacyAndEnhancedTagsGiveTheSameFrames` |
| `onStatus` alone starts a publisher. | The documented flow has Stream Begin first. | Send it. | `TestStartSendsStreamBegin` |
| Every PAT and PMT is intact and current. | Tables repeat, and may announce a future version. | Skip such a table. | `TestDamagedAndFutureTablesAreIgnored` |
| A packet is sent once. | It may be repeated with the same counter. Its payload was appended twice, which damaged the frame. | Drop it if the payload is equal too. | `TestDuplicatePacketsAreDropped` |
| A packet holds at most one section, from `pointer_field` on. | Sections may be packed, and one may end before that offset. A PAT may have several. Such a PMT was never found. | Read them all. | `TestSectionsMaySharePackets` |
| A PES header fits in one packet. | It may be split anywhere. The stream was disconnected. | Reassemble it. | `TestPESHeaderMaySpanPackets` |
| The first audio PES packet starts with an ADTS frame. | Frames need not be aligned. Audio was dropped until a packet happened to be. | Search for two consecutive headers. | `TestAudioStartsInsideAFrame` |
| A private stream names its codec in a registration descriptor. | DVB has its own tags for AC-3, E-AC-3 and DTS. Such a stream played without sound. | Refuse it by name. | `TestDVBAudioIsRefusedWithItsName` |
| Format 3 repeats the previous extended timestamp. | FFmpeg starts a new message with it whenever both deltas are extended. The field was read as payload. | Compare only in later chunks, where librtmp omits it. | `TestFormat3MayCarryANewExtendedDelta` |
| A message's later chunks have format 3. | That is only recommended, and FFmpeg accepts the others. | Accept a header with the same length and type. | `TestLaterChunksMayRepeatTheHeader` |
| Numbered publishers send keyframes. | A job could get up to 127 preroll segments. | 400 after 16 s. | `TestChainOfDependentSegmentsIsBounded` |
| 32 closed broadcast names suffice. | A reconnect loop uses them up in seconds. | 1,024 until the channel is offline. | `TestReplacedBroadcastStaysClosedThroughAReconnectLoop` |
| The tests run with any FFmpeg from 5.1 on. | 9.0 has no `-vsync` and verifies TLS. The product's arguments work. | Test options. | The ingest tests, without SRT in that build. |

## SRT streams that disconnected

An earlier load run had kept 2 of 20 streams. That run's sender is not known, but the symptom was
reproduced: 20 gosrt callers of 6 Mbit/s for 8 s on loopback, a receiver that only demultiplexes, and
one SIGSTOP of the receiver. Each cell is one run, with the streams kept and the bytes received.

| Payload, pause | Before | 1 s of latency alone | All SRT changes |
| --- | --- | --- | --- |
| 1,456 bytes, 0.5 s | 20, 100% | 20, 100% | |
| 1,456 bytes, 1 s | 8, 65% | 20, 100% | 20, 100% |
| 1,456 bytes, 2 s | 0, 41% ("not MPEG-TS") | | 20, 95% |
| 1,316 bytes, 2 s | 20, 84% | 20, 95% | |

The price is 0.9 s of delay and about 30% more CPU: 27, 36 and 36 ms per MB before, 36, 48 and 46 after,
in simultaneous pairs. The latency alone took 42 against 33. gosrt walks every held packet each 10 ms,
so cheap SRT needs another receiver, not another setting.

## etcd

**Watch.** The send loop holds back a watch's events until it has sent the creation response, but sends
progress responses at once, and picks between its two queues at random. `TestProgressNeverOvertakesEvents`
stalls the real loop. Without the client's wait for the creation response, 23, 28 and 25 of 100 watches
advanced past an event, as the expected quarter; with it, 0 of 300. No second path was found: the loop
flushes the held events before it selects again, and progress is only reported for synchronized watchers.

**Recovery and rejoin**, by reasoning only. The highest (term, index) of all logs holds every committed
entry while one disk that acknowledged it survives. No identity votes with a log that it could have
lost. A removal needs a quorum without the stopped member, which copies that member's last
acknowledgements. A learner's local read goes through ReadIndex, so it is linearizable.

## Confirmed without a change

- OBS with default output settings (x264, 2,500 kbit/s, a keyframe every 250 frames, AAC), under Xvfb: RTMP at 360p30,
  with a reconnect after its server was killed and restarted, and SRT at 720p30. Both ended with `EXT-X-ENDLIST`.
- An RTMP publisher stays connected and loses none of 900 frames when the owner or the second holder is killed or paused.
- Every generated input case now also goes through the playlist's jobs and the FFmpeg encoder, and decodes alone and alternating with the source.
- HEVC and AV1 from FFmpeg 9 over Enhanced RTMP are refused by name.
- OBS waits only for the answers to `connect`, `createStream` and `publish`, and treats `NetStream.Publish.Rejected` as an error.
- Version 3 covers the tags in use. Blocking reload has the limits of two segments and three target durations, and ends with the playlist.

## Remaining deviations

- Only IDR frames are keyframes. Open GOP and intra refresh are disconnected after 15 s, with that reason.
- A rendition may go 7.5 s without an append; HLS allows 6 s. The promised deadline takes precedence.
- A new broadcast reopens a playlist that had `EXT-X-ENDLIST`, so players that saw the tag must reload.
- `BANDWIDTH` and `CODECS` describe the newest format so far. A fallback from a higher rendition exceeds `BANDWIDTH`.
- A burst or a long GOP makes the window longer than the 45 s above. The default `retention` is longer still.
- An SRT stream ID without `m=` publishes; the convention's default is to play. Passphrases are refused: SRT never
  encrypts the stream ID, and the key cannot be the passphrase because only its hash is stored.
- gosrt does not repeat a lost handshake response, so that caller must connect again.
- Each picture needs its own PTS, although one in 0.7 s is allowed. The PCR is written with each video frame, so below 10 fps less often than each 0.1 s.
- librtmp uses format 3 for a new message with the previous one's timestamp, size and type. It is read as the specification says, with the previous delta.
- A name that is 1,024 broadcasts old, or 32 once the channel was offline, can start a new broadcast with index 0.
