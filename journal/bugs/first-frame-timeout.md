# FFmpeg at 2 fps was disconnected before its first frame

- **Found by** an independent test of ingest, by a model.
- **Symptom.** `testsrc2=rate=2`, `sine` and `-preset veryfast -g 4` over RTMP ended with "no audio or video frame arrived for 10s" if x264 had 16 threads, and not with one. Release 0.2.3 did the same.
- **Cause.** x264 holds a frame for each thread, besides its lookahead. FFmpeg's muxer waits 10 s for video before it sends the audio alone, which then leads for the whole broadcast.
- **Fix.** The first frame may take 30 s, and [the lead of the audio is kept](low-frame-rate.md).
- **Cost.** A publisher with a valid key that sends nothing holds its connection for 30 s instead of 10.
- **Test.** `TestFirstFrameHasALongerTimeout`.
