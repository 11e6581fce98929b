# A 4K source exceeds a slot's memory (open)

- **Found by** an independent test of clocks and environments, by a model. Release 0.3.0 has it too.
- **Symptom.** On workers with one slot and 320 MiB, FFmpeg was killed for lack of memory, and 4 of 13 segments of a 3840x2160 source had gaps. Other channels had none. With more memory it peaked at 340 MiB.
- **Cause.** A slot's 256 MiB are sized for 1080p60. Each 4K reference picture takes 12 MB, and the source decides their number.
- **Not tried.** Servers would have to know each worker's memory, which is a change of the workers' protocol. A larger allowance would take slots from every worker, also without such sources.
- **Test.** `TestLargeSourceFitsTheMemoryOfOneSlot`, an expected failure.
