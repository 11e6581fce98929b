# One audio track in an MP4 file

**Problem.** A publisher can return with another sample rate or channel count. Browsers play only an MP4 file's first audio track, in its first configuration, and Chromium plays its samples back to back.

| Option | Result |
| --- | --- |
| A track for each configuration (release 0.4.0) | Browsers played 12 s of 20 s, and sound after a gap was 5.96 s early. |
| The same with silence in the gaps | In sync, but still partly silent. |
| One track with two sample descriptions | Chromium [keeps the first rate](bugs/mp4-loses-sound.md). |
| FFmpeg on the server | Not tried. Servers need no FFmpeg, and would have to confine it. |
| An AAC library in Go | Not tried. The one whose documentation was read is under the LGPL, and decodes only mono and stereo at 44.1 and 48 kHz. |
| **A decoder, a resampler and a plain encoder in `codec/aac`** | All sound, in sync. |

**Design.** The track has the highest rate and channel count of its parts, so nothing is mixed down or filtered. [Generated silence](bugs/silence-converts-mp4-sound.md) does not count. Parts that have both are copied, and a file with one configuration is never decoded.
The decoder has all tools of AAC-LC except coupling channels and program configurations. Of HE-AAC it decodes the core, so a converted part lacks its high band.
A configuration with a block that it cannot decode also keeps its original blocks, in a further track.
The Huffman codebooks and band layouts are the standard's normative constants. Their values were read from the tables of Debian's libavcodec 5.1, and are stored in another form; no code was taken.

**Measured,** on test signals of tones, clicks and noise, from 8 to 88.2 kHz with 1 to 6 channels:

| | Result |
| --- | --- |
| The decoder against FFmpeg's, in mono and stereo | 138 dB of signal to noise |
| First encoder: one ratio of peak to noise for all bands, 160 kbit/s per channel | 18 to 38 dB |
| Chosen encoder: steps halfway between each band's peak and the highest, 240 kbit/s per channel | 38 to 55 dB |
| 1 s of stereo from 44.1 to 48 kHz (`BenchmarkUnifyBlocks`, a shared core) | 40 ms, so at most about 5 s for a clip of 2 minutes |

Nobody has listened to the result.
