# A second socket on the SRT port took a stream's packets

- **Found by** `TestSoundAndPictureStayTogether/one_wild_video_frame`, which once kept 307 of 360 frames. The test's input had no part in it.
- **Symptom.** With 128 copies of that case at once on 4 cores, 15 of at most 2,560 failed. Over SRT, one to three whole batches of 100 packets were missing, and each had cost the sender its drop timeout of 1 s. One server saved two broadcasts, although its test had sent one.
- **Cause.** gosrt sets `SO_REUSEADDR`. Linux then lets UDP sockets share a port, also gives a used one to a bind of port 0, and delivers to the newest socket. In production, a second server with the same `srt` address started without an error, and took the first one's streams.
- **Fix.** The listener clears the option. None of 2,560 runs failed after that.
- **Wrong guesses.** A race in `ReleasePackets`, and an overflow of the socket's buffer.
- **Test.** `TestListenerDoesNotShareItsPort`.
