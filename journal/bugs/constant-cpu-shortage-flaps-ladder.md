# A constant CPU shortage switches the ladder on and off

- **Found by** an independent test of request histories, by a model. It is a regression from release 0.4.0.
- **Symptom.** Under a constant quota of about 0.25 cores per server, the line swung between the lowest rendition and the whole ladder within 2 to 6 s: up to 5.8 transitions of 360p30 per channel and minute.
- **Causes.**
  1. A server divided its usage by at least a third of the cores that it had at its start, also under a lower quota. Saturated servers reported a `CPUShare` of 0.2.
  2. The controller integrated the headroom, which shows a restore about 3 s late. So it overshot even with a right measurement.
  3. The timed probe began after 8 s, also when the restored work had just used up the headroom.
- **Fix.** `CPUShare` is that of the current quota. The limit rises only to the headroom above the share that the measurement reflects (`shedding/headroom.go`).
  After a restore has failed, the headroom is relative to the `CPUShare` at saturation, and the probe is four times slower while restored work keeps the cores busy.
- **Cost.** A constant shortage leaves some more work shed. If other processes leave a server under a third of its cores, its `CPUShare` is still too low: the probe then finds the limit, and the ladder returns in about 10 s instead of 2.
- **Tests.** `TestConstantCPUShortageDoesNotFlapTheLine`, `TestCPUShareIsThatOfTheCurrentQuota`, `TestLadderReturnsWithin30SecondsWhileViewersKeepTheCoresBusy`.

The simulator does not shed for its servers' load, so the first test has a fluid model, in which the ladder needs 1 core and the lowest rendition 0.5. Cells are transitions per minute and the mean admitted share of the sheddable load, over 3 minutes.

| Cores | Before, with a `CPUShare` of a quarter of the truth | Before, with a right one | No `CPUShare`, so the probe alone | After |
| --- | --- | --- | --- | --- |
| 0.6 | 5.5, 0.20 | 2.2, 0.14 | 2.2, 0.11 | 1.2, 0.12 |
| 0.7 | 9.1, 0.36 | 3.8, 0.28 | 3.2, 0.19 | 2.0, 0.31 |
| 0.8 | 10.3, 0.49 | 6.4, 0.40 | 3.7, 0.25 | 2.5, 0.49 |

What remains is the probe: each failed one sheds nearly everything for some seconds, because the steps follow the delay.
`TestConstantCPUShortageKeepsHalfOfWhatFits` is expected to fail.
