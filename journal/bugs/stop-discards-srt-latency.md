# A graceful stop or an isolation discarded what SRT still held

- **Found by** an independent test of the core, by a model.
- **Symptom.** With an SRT latency of 6 s, SIGTERM left 208 of 390 acknowledged frames. So did a partition of the server. The default latency lost 1 s.
- **Cause.** The held packets were [released before the close](reconnect-discards-srt-latency.md) only if another publisher had replaced the stream.
- **Fix.** They are released whenever the session still saves.
- **Cost.** If 16,384 packets already wait for the reader, the caller is disconnected up to its latency and 4.5 s later.
- **A second loss at a stop.** The test of that fix saw that a stream of any protocol without a cut segment was discarded whole, by the rule for dead connections. A stop now saves it.
- **Tests.** `TestStopOfTheServerKeepsTheFramesWithinTheSRTLatency` and `TestStopOfTheServerSavesAStreamThatHasNoSegmentYet`.
