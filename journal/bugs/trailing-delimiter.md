# A delimiter at the end of an RTMP message moved the pictures of renditions

- **Found by** an independent test of ingest and the API, by a model.
- **Symptom.** If each video message ended with the next frame's access unit delimiter, 354 of 360 pictures of a rendition were wrong, also in 0.3.0. Checks did not notice. The input was synthetic; no encoder is known to send it.
- **Cause.** The stored PES packet keeps that delimiter, and the next packet starts with another. [The demuxer looked for a PES packet](trailing-sei.md) only at the first, so each frame got the previous frame's timestamps.
- **Fix.** A frame takes the timestamps of a PES packet that starts at any delimiter before its first slice. Unlike a change of ingest, this also covers segments of earlier servers.
- **Cost.** None once workers are upgraded. On such a source, earlier workers disagree with upgraded ones.
- **Test.** The cases with a delimiter in `TestUnitsAfterTheLastSliceMoveNoFrame`.
