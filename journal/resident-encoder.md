# A resident encoder that forks for each job

Figures are from a shared AMD EPYC VM without AVX-512, with Debian's FFmpeg 5.1.9 and x264 164, in core-seconds per 4 s of 1080p60 gameplay in two slices.

## Problem

Each job started the FFmpeg program, which links 166 libraries and more (0.1 s), and took about 25,000 page faults. Low-latency channels also need frames to pass through as they arrive.
But a process that outlives a job could carry one channel's pictures, or code that its stream injected, into another's.

## The process

Only the last was built.

| Option | Why not |
| --- | --- |
| One process with all jobs as threads | A crash or a hang costs every job, and nothing separates channels. |
| One process per slot that reuses its heap | A damaged stream makes the decoder show stale memory, and injected code stays. Zeroing on `free` costs what fresh huge pages do. |
| A process per channel | Jobs go to any worker, so few would be reused. |
| Static linking, and a process per job | `libavcodec.a` refers to every codec's library, and security updates would need a rebuild. |
| **A resident process that links the libraries, reads no job data, and forks** | Chosen. |

Go cannot fork, so a C constructor of 60 lines runs that loop before the Go runtime starts, as runc does. A child gets three new pipes and loses the control socket.
There is one resident process per concurrent job, so none is a single point of failure, and it is replaced after any failure, which renews the address space layout.

The job is the worker's grandchild. `host` counted only children, so the worker would have taken its own encodes for the lender's load; it now walks the tree.
For the same reason a cancellation kills the job first, and lets its parent wait for it.

## The libraries

`go-astiav`'s releases follow FFmpeg's latest, to our knowledge, and Debian 12 has 5.1; it was not tried. The binding here is 400 lines.
It runs the filter graph and the option strings that the FFmpeg program gets, through libavfilter and libavcodec's x264 wrapper. So settings exist once, and a test finds both paths' results equal byte for byte.

## Each change by itself

All variants ran at once, and changed cores every 0.3 s; two copies of one agreed within 0.3%. One batch:

| Variant | CPU |
| --- | --- |
| The FFmpeg program | 7.56 |
| With one heap of huge pages (`GLIBC_TUNABLES`), its best | 7.43 |
| Resident, without huge pages | 7.45 |
| Resident, with them: the default | 7.15 |
| Also with a timer slack of 10 ms, against the Go runtime's wake-ups | 7.17 |
| Also with `-flags2 +fast` | 7.25 |

The huge pages did nothing at first: glibc reads their mode from `/sys`, which the sandbox denied.
**The gain is 5% here, and 2 to 4% over the program's best on other clips, where a prototype had suggested 18%.** That had AVX-512, no isolation between jobs, and no muxing.
What remains is x264 (60%), the decoder (23%), zimg (8%) and the kernel (5%, mostly zeroing pages). A scaler of our own might save 5%, but only on this path.

## Streams

A frame's index in presentation order is final once a DTS has reached its PTS, so a stream uses the slices' regular timeline, delayed by the source's lead of 80 ms.
It allows single B-frames only: with a pyramid, a gap in the source's timestamps could make a DTS decrease.
The FFmpeg program repeats the last picture of a timeline without a known end, so its streams have no B-frames, and the repetition is discarded.
