# SIGINT made `push -` discard its last frames

- **Found by** an independent test of ingest, by a model.
- **Symptom.** 240 of 360 frames were saved, and the exit status was 0.
- **Cause.** One context ended reading and uploading, and the segmenter was flushed only at the end of the input.
- **Fix.** For a pipe, a stop ends only the reading. The rest is uploaded without pacing, and the exit status is 1 unless it is saved within 10 s. An error in the input also keeps the frames before it.
- **Cost.** A stop takes up to 13 s while no server answers. A second signal ends it at once.
- **Test.** `TestStopUploadsTheFramesThatWereRead`, `TestStopFailsIfFramesStayUnsaved`, `TestReadErrorKeepsTheEarlierFrames`.
