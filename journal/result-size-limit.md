# Refusing oversized results without refusing noise

## Problem

A worker with wrong arguments published 160p30 at 32 times its bitrate. But right encoders exceed theirs too. A short slice spends its whole buffer,
and a codec whose quantizer ends at 51 has no means to keep the bitrate of noise: x264 with that limit needed 0.67 bits per pixel for blocks of noise and 2.4 for single pixels, which is 14 times 160p30's bitrate.

## Options

| Option | Why not |
| --- | --- |
| A multiple of the bitrate | By those numbers it refuses noise, or accepts 14 times the bitrate of anything. |
| Also allow a number of bits per pixel | The same: 0.67 is 11 times the bitrate of 720p60. |
| **Allow that only for frames whose slice header has a coarse quantizer** | Chosen. The headers are parsed only above the plain limit. |

The plain limit is 1.25 times the slice's duration, plus 1 to 2.5 s, at the bitrate. With quantizer 40 as coarse, a worker set to 1 Mbit/s passed on a noisy source; with 46 it does not. Two bits per pixel refused the finest noise; three do not.

The refusal is 413 without a quarantine, because a publisher who found a source above the limit could otherwise remove right workers. The scheduler suspends a worker that keeps failing. A new worker applies the same limit before its upload, and logs it.

## Limits

Hardware was imitated by x264 without lookahead and with `qpmax=51`; no GPU was tested. A hostile worker can state a coarse quantizer, and so add up to 3 bits per pixel or twice the source's size, whichever is less.
