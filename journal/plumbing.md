# Hand-written plumbing against libraries

Each piece had to earn its lines, against a cost of about 30 ms per segment with TLS. All figures are from a busy 32 vCPU AMD EPYC VM.

| Piece | Measurement | Worth per segment | Decision |
| --- | --- | --- | --- |
| HTTP/1 server for viewers, 450 lines | Playlists per added core at 15,000 requests/s, alternating: 13,800, 15,000 and 15,500, against 10,200, 11,400 and 11,400 with `net/http` | 0.2 ms, at the 8 requests per segment of one edge | **Replaced.** It also had no TLS. Without a cache, an origin now answers a quarter fewer requests per core. |
| Poller for workers' sessions, 160 lines | 266 workers, 0.5% payloads, side by side: 17.9 ms with it and 18.0 without, and 8% more context switches. A run with five times the load was invalid. [Earlier](server-cpu.md), 0.6 ms with 2,000 workers. | 0 to 0.6 ms | Kept only because the [cost target](tls-cost.md) is missed. It is the next to go. |
| Control of `GOMAXPROCS`, 100 lines | The same run: 24.5 ms with 8 processors, and twice the context switches | 6.6 ms at low load | Kept |
| RTMP chunk reader, 210 lines | One 3 MB segment in 4 KiB chunks: 0.18 ms and 7 allocations, against gortmplib's 1.3 ms and 6.3 MB of garbage | 1.1 ms and its collections | Kept. The library also buffers 10 MB per chunk stream before authentication. |
| Wire encoding, 160 lines | An object reference, encoded and decoded: 0.23 µs and 43 bytes, against 4.8 µs and 158 bytes with `encoding/json`. Protocol Buffers were not measured. | It takes 0.26 ms; 20 times that would be 5 ms | Kept. Stored data and URIs use it, so its decoder would stay anyway. |
