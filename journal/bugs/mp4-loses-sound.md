# An MP4 file lost its sound after a change of the sample rate

**Found by** an independent test, by a model.

**Symptom.** A publisher returned with 44.1 kHz instead of 48 kHz. The MP4 file of the ban's evidence had only the earlier sound.

**Cause.** A track has one configuration, and frames with another were left out.

**Fix.** Each configuration gets a track, the one with the most frames first. A browser plays only that one; the HLS clip has all the sound.

**Tried.** One track with two sample descriptions. FFmpeg decodes it correctly, but Chromium 156 keeps the first rate: after a change from 48 to 44.1 kHz, a tone of 1,000 Hz played at 1,087 Hz. One correct track would need encoding.

**Replaced by** [one converted track](../mp4-audio.md), whose test is `TestFirstAudioTrackHasAllSoundInSync`.
