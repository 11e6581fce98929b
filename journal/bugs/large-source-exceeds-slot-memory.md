# A 4K source exceeds a slot's memory

- **Found by** an independent test of clocks and environments, by a model. Release 0.3.0 has it too.
- **Symptom.** On workers with one slot and 320 MiB, FFmpeg was killed for lack of memory, and 4 of 13 segments of a 3840x2160 source had gaps. Other channels had none. With more memory it peaked at 340 MiB.
- **Cause.** A slot's 256 MiB are sized for 1080p60. Each 4K reference picture takes 12 MB, and the source decides their number.
- **Tried.** Three changes of the FFmpeg process, on 48 frames at 60 fps with the default ladder and FFmpeg 5.1. The table has the peak anonymous memory in MiB.

  | Change | 1080p | 4K, 3 references | 4K, 12 references |
  | --- | --- | --- | --- |
  | None | 163 | 241 | 341 |
  | One malloc arena, and an mmap threshold of 64 KiB | 162 | 241 | 341 |
  | Scaling before the filters that hold frames | 162 | 234 | 341 |
  | No lookahead, macroblock tree or B-frames in x264 | 91 | 165 | 289 |
  | All three | 88 | 158 | 288 |
  | Decoding alone, for comparison | 38 | 115 | 234 |

  The test still failed with the third change, which would also lower the quality of 4K channels on every worker. The decoder's own data segment is 257 MiB, above the test's limit, so no setting of the encoder can pass.
- **Rejected.** To avoid small workers, servers would have to know each worker's memory, which is a change of the workers' protocol. A larger allowance would take slots from every worker, also without such sources.
- **Fix.** The lookahead now [takes what the decoder leaves](../encoder-effort.md#memory), so 4K with 3 references needs 201 MiB. Twelve exceed every level below 6, and cannot fit.
  Such a source now takes its excess from the memory that a worker's slots leave, and waits for it. A worker that has too little reports an input error at once, so servers try others, and ask the one that encoded the channel's latest segment before they give up. That needs no change of the protocol. A pool without any spare memory still has gaps on that channel, with reason `input` and a log line that names the cause, but no process is killed.
- **Test.** `TestLookaheadLeavesMemoryToTheDecoder`, and `TestLargeSourceRunsOnlyInSpareMemory`. That compares the results with those without a limit: under `ulimit`, the FFmpeg program skips the frames that it cannot allocate.
