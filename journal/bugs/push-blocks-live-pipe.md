# `push` did not read its pipe during a request

- **Found by** an independent test of publishers under faults, by a model.
- **Symptom.** A UDP relay piped a live stream into `push -`. When a server paused, the relay's socket overflowed, frames were lost, and `push` exited with 0.
- **Cause.** One goroutine read, paced and uploaded. It also waited for the timeline before the first segment, and its pacing would block an input whose clock had gained 4 s.
- **Fix.** `publisher/live.go`. One goroutine reads and paces, and queues up to 30 segments for the uploads. The timeline is fetched meanwhile, from the first byte on. An input within 0.2% of real time is not paced.
- **Remainder.** An independent test of the fix, by a model, showed that an outage at the start still blocked the pipe. The first segment is now cut without a timeline that takes over 2 s, and shifted later (`TestPipeIsReadDuringAnOutageAtItsStart`). An input without audio then gets silence in the default format.
- **Rejected.** A buffer of bytes. A pipe that is faster than real time would fill it, and a stop would then upload minutes of video.
- **Cost.** Up to 90 MB at 6 Mbit/s during an outage, and a second request for the timeline. A stop with a queue that takes over 10 s to upload exits with 1.
- **Tests.** `TestPipeIsReadDuringSlowRequests`, `TestPipeWithAFastClockIsNeverBlocked`, `TestPipeThatIsFasterThanRealTimeIsPaced`.
