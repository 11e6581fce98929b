# H.264 and AAC framing in RTMP

## Problem

AAC that kept its ADTS header was accepted and silent. FLV prescribes one framing, but publishers are tested against FFmpeg, which tolerates more. The list of variants comes from its `flvdec.c`, `h264_parse.c`, `h2645_parse.c`, `h264dec.c` and `aacdec.c`.

## Options

| Option | Result |
| --- | --- |
| Refuse each variant with a reason | Clear, but the owner of a camera cannot change its framing. |
| Pass the bytes on | FFmpeg's workers might cope, but the source rendition goes to browsers. |
| **Convert to Annex B and ADTS** | Chosen. Picture data behind a length prefix is still not scanned. |

`TestEveryFLVFramingKeepsPicturesAndSound` requires identical decoded pictures and samples for each variant. It passed with FFmpeg 5.1.9 and 9.0.2.

The cost is within the noise: in three alternating runs of `BenchmarkStreams/rtmp` on 3 cores of an AMD EPYC, 1.76, 1.67 and 1.66 CPU-ms/MB before, and 1.69, 1.76 and 1.72 after.

## Ambiguous input

- `00 00 01 41` is a start code and a length of 321. Lengths win if they fit the message exactly, unless the stream has used 3-byte start codes. Following only the previous message would misread publishers that send just their keyframes in Annex B.
- Frames before a late sequence header used to be dropped, which lost the first GOP. They now wait for it.
- Without an audio header, FFmpeg takes the FLV flags, which say 44.1 kHz stereo for all AAC. Here the first second's timestamps give the rate, and the first element gives mono or stereo.
- Metadata without video used to be refused at once. It now counts after 4 s of audio without a video message.

## Several raw AAC frames in one message

FLV allows one, but FFmpeg decodes more. Release 0.4.0 left them in one ADTS frame, of which browsers play the first. Only the Huffman decoder of `codec/aac` finds their ends.

| Option | Result |
| --- | --- |
| Cut at an end element and the next frame's first 8 bits | Not built: they occur by chance about once in 1,000 bytes, so it would damage valid streams. |
| Parse a message when the next one's timestamp shows a gap | Not built: it holds every frame until the next, so a dropout loses one. |
| Parse if a valid block follows any byte that could end one | 141 µs per second of stereo at 160 kbit/s, about a tenth of RTMP's cost. |
| **The same, only at bytes like the message's start. After one find, parse every message.** | 25 µs (`BenchmarkCutBlock`, one run on a shared core). |

A cut needs both blocks to be valid, and the first to end exactly there. `TestJoinedRawAACFramesAreSeparated` and `TestRawBlocksAreCutOnlyWhereTheyWereJoined` show it.

## Not done

- AAC Main, LTP, 960-sample frames and custom multichannel layouts stay refused with a reason. They are other profiles, not framings.
