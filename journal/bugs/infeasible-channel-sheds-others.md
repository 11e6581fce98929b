# A channel that was too heavy to encode took the other channels' renditions

- **Found by** an independent test of workers, by a model. Release 0.3.0 has it too.
- **Symptom.** Two synthetic workers (`decode_cost` 1.5) carried two channels. A 2160p240 channel of lower priority reduced both to 160p30, and published no rendition itself.
- **Cause.** The lowest rendition always got attempts, which precede all higher ones, whether or not it could finish. They delivered nothing, which also lowered the workers' measured capacity.
- **Fix.** `scheduler/suspension.go`. A source is *oversized* if its pixel rate is over 1.25 times that of every source whose lowest rendition was completed in the last 12 s. Its unfinished attempts are not charged to their workers.
  If it misses its lowest rendition while others get theirs, its channel is suspended: no attempts, backlog or demand. At once, then every 12 s and whenever the pool grows, one worker encodes its first eighth as a probe.
  A probe that is fast enough for some slicing to fit into the whole pool resumes the channel. If it then completes nothing for 24 s, the next probe waits 2 minutes.
  A slow or lying worker thus costs a light channel one probe, and channels of equal formats are never suspended. On real processes the other channels now kept all renditions.
- **Cost.** A source near the pool's limit is learned later, and lost up to ten more of 50 segments below. One beyond the limit no longer gets the occasional segment. Reports between servers have a new optional field.
- **Test.** `TestInfeasibleChannelLeavesOthersTheirRenditions`, `TestProbeResumesAChannelThatMissedByAccident`, `TestFailedProbeIsRepeatedLaterOrWhenThePoolGrows`, `TestChannelThatTheDelegateHasSuspendedIsNoDemand`.

Simulated with one heavy channel beside 1080p60 channels that need 40% of the pool. Cells are means of 20 seeds, with 50 segments per channel, before and after.

| Workers × slots, other channels | `decode_cost` | Heavy source | Gaps in 160p30 | Published 360p30 |
| --- | --- | --- | --- | --- |
| 2 × 1, 2 | 0.17 | 2160p240 | 5.9, 9.7 | 81, 77 |
| 2 × 1, 2 | 1.5 | 2160p60 | 1.5, 1.8 | 20, 23 |
| 2 × 1, 2 | 1.5 | 2160p90 | 38, 41 | 0, 23 |
| 2 × 1, 2 | 1.5 | 2160p120 | 35, 50 | 0, 97 |
| 2 × 4, 4 | 1.5 | 2160p90 | 28, 38 | 27, 109 |
| 2 × 4, 4 | 1.5 | 2160p120 | 45, 46 | 1, 73 |
| 2 × 4, 4 | 1.5 | 2160p180 | 49, 50 | 0, 200 |
| 8 × 1, 6 | 1.5 | 2160p90 | 11, 16 | 324, 326 |
| 8 × 1, 6 | 1.5 | 2160p180 | 50, 50 | 12, 300 |

A source that passes its probe and completes some segments keeps its precedence, as the shed order demands, so the others are still shed for it.

## What else was tried

- **Predict infeasibility from the cost model.** It put the 2160p240 channel at 1.4 times the work of a 1080p60 one, instead of 11 times: sources of one format hardly reveal the cost of decoding. The others still had 10 to 15 gaps in 18 entries.
- **Learn a decoding cost per channel.** It saved up to three gaps for sources that fit, but added up to eleven near the limit.
- **Attempt only the lowest rendition after a probe.** No gain.
- **No backoff after a passed probe.** In the sixth row, 23 segments of 360p30 were published.
