# The memory of responses

**Problem.** A client decides how long its response holds memory. Only live segments were counted, so [recordings exceeded the limit](bugs/recording-viewers-exceed-memory.md).
Joined and audio-only segments were counted, but once per viewer, so a popular one was refused, and they [shared four slots](bugs/slow-holder-blocks-joins.md).

## Design

An origin has four instances of `transferSet`, so that no kind displaces another:

| Responses | Limit | What counts |
| --- | --- | --- |
| Stored live segments and parts | A quarter of the buffers | Each distinct object |
| Joined and audio-only ones | That, or a quarter of the heap if less | Each distinct result; its inputs while it is generated |
| Recordings and clips | A quarter of the heap | Each distinct playlist or audio segment, and 320 KiB per download or lookup |
| Thumbnails | A thirty-second of the heap | Each response |

Generated content has a key that determines its bytes: the objects and ranges, or a checksum of the recording's listed index. Each request still checks access and reads the current index, so sharing makes no answer older.
One goroutine generates it, and waits for a core between its reads and its computation. The result stays for 8 s, or until its memory is needed.

A full set first drops unread results, then interrupts responses that are older than 4.5 s, and then refuses with 503. A download from the archive counts as new after each 288 KiB, so one that keeps 64 KiB/s is never interrupted.

| Rejected | Why |
| --- | --- |
| Charging each viewer's own copy | A heap of 768 MiB would admit 49 viewers of a 48-hour playlist (3.9 MB), at 10 ms of CPU time each. |
| Rendering while sending | It holds little, but costs those 10 ms for each request. |
| Sharing whole archived segments | 3 MB instead of 320 KiB for a lone viewer, which is the usual case. |
| Interrupting the oldest download, as for live segments | It would cut off long MP4 downloads that progress. |
