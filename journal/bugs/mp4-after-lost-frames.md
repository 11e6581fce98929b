# An MP4 file with lost frames stops in Chromium, or shows gray

**Found by** playing the ingest tests' inputs as MP4 files in Chromium, by a model. Both cases are open, and no fix was tried.

| Symptom | Cause | Test, expected to fail |
| --- | --- | --- |
| With 7 of each 150 transport packets lost before ingest, Chromium ends with `PIPELINE_ERROR_DECODE`. FFmpeg conceals the damage. | The file has the source's damaged slices, and frames whose references are missing. Chromium treats these as fatal. | `TestFileDecodesStrictlyAfterLostTransportPackets` |
| After a seek into the time of lost frames, Chromium shows gray until it plays. | The next picture is the [generated IDR picture](mp4-shows-pictures-before-recovery.md), which the edit list hides only at the file's start. | `TestSeekIntoLostTimeShowsAPictureOfTheSource` |
