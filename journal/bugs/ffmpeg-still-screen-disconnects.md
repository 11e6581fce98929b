# FFmpeg was disconnected during a still screen

- **Found by** an independent test of the timeline model, by a model, before release 0.4.0.
- **Symptom.** `ffmpeg -re -c copy` over SRT, with a still screen of 25 s, got "no audio or video frame arrived for 10s". Release 0.3.1 did the same.
- **Cause.** When one track stops, FFmpeg withholds the other for `max_interleave_delta`, which equalled the timeout.
- **Fix.** The timeout is 15 s. The first frame still has 30 s.
- **Cost.** The last frames of a silent connection are saved 5 s later. The playlist still pauses, for 17.6 s in that run, unless FFmpeg has `-max_interleave_delta 500000`.
- **Test.** `TestPublisherStaysConnectedThroughFFmpegsInterleavingDelay`.
