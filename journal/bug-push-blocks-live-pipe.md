# `push` did not read its pipe during a request

- **Found by** an independent test of publishers under faults, by a model.
- **Symptom.** A UDP relay piped a live stream into `push -`. When a server paused, the relay's socket overflowed, frames were lost, and `push` exited with 0.
- **Cause.** One goroutine read, paced and uploaded. It also waited for the timeline before the first segment, and its pacing would block an input whose clock had gained 4 s.
- **Fix.** `publisher/live.go`. One goroutine reads and paces, and queues up to 30 segments for the uploads. The timeline is fetched meanwhile, from the first byte on. An input within 0.2% of real time is not paced.
- **Rejected.** A buffer of bytes. A pipe that is faster than real time would fill it, and a stop would then upload minutes of video.
- **Cost.** Up to 90 MB at 6 Mbit/s during an outage, and a second request for the timeline.
- **Tests.** `TestPipeIsReadDuringSlowRequests`, `TestPipeWithAFastClockIsNeverBlocked`, `TestPipeThatIsFasterThanRealTimeIsPaced`.
