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

## Not done

- Several raw AAC frames in one message stay in one ADTS frame. Finding their ends needs the Huffman decoder of the spectral data (`TestJoinedRawAACFramesAreSeparated`).
  FLV allows one frame per message. The Go decoders tphakala/go-aac, skrashevich/go-aac and llehouerou/go-aac are LGPL or GPL, which a static MIT binary cannot take in. The module of the parser Comcast/gaad was not available.
  An end element and the next frame's first 8 bits occur by chance about once in 1,000 bytes, so cutting there would damage valid streams.
  An ADTS header can declare up to four blocks without their ends, but only the timestamps could give their number, and those equal a valid stream's with lost frames. None was built.
- AAC Main, LTP, 960-sample frames and custom multichannel layouts stay refused with a reason. They are other profiles, not framings.
