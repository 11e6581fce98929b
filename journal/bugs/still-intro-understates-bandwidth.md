# BANDWIDTH after a still intro, and AVERAGE-BANDWIDTH with loud audio

- **Found by** independent tests, by a model.
- **Symptom.** After 14 s of a still picture, `master.m3u8` declared 145 kbit/s for a source that reached 3.2 Mbit/s, and less for its renditions. Viewers on 2 Mbit/s stalled. With 320 kbit/s of audio, 160p30 exceeded its `AVERAGE-BANDWIDTH` by over 10%.
- **Cause.** The declared rates followed the measured peak downward, although a player reads them once. The audio was assumed to have 192 kbit/s.
- **Fix.** Measurements only raise a declared rate. Renditions declare the ladder's bitrate plus the measured audio. The source declares at least what the ladder extrapolates to, and 6 Mbit/s while it is below a tenth of that.
- **Cost.** A source that really stays at 1.7 Mbit/s in 1080p60 now declares 6 Mbit/s, so a viewer on 2.5 Mbit/s gets 480p30 instead of it. Sizes cannot tell that source from a detailed still picture, whose keyframes alone reach such a rate. A softer picture is the smaller harm.
- **Rejected.** Limiting renditions to what was declared first: a still intro would spoil the whole broadcast.
- **Tests.** `TestBandwidthAfterAStillPictureCoversLaterMotion`, `TestAverageBandwidthIncludesTheMeasuredAudio`.
