# An upgrade stopped the viewers of a video-only channel

- **Found by** an independent test of [the silent track](audio-appears.md), by a model. No release had it.
- **Symptom.** When the publisher reconnected from a server of 0.3.0 to a newer one, hls.js, video.js and Chromium stopped for good.
- **Cause.** The new broadcast added its silent track to live playlists that had no audio track.
- **Fix.** A broadcast without audio adds no track to such playlists. `push` learns of them from `video_only` in `GET /v1/ingest/CHANNEL`.
- **Cost.** Real audio that appears in these playlists stops players, as in 0.3.0. A server of 0.3.0 does not send `video_only`, so upgrade `push` after the servers.
- **Test.** `TestBroadcastContinuesLivePlaylistsWithoutAudio`.
