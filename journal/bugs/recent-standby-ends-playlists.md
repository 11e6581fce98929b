# In low latency, a standby that has just connected does not continue the playlists (open)

- **Found by** the last checked history of release 0.5.0, by a model. Release 0.4.0 has it too.
- **Symptom.** A standby connects up to 2.5 s before the live stream's clean end. The playlists get `EXT-X-ENDLIST`, and the standby starts new ones. No media is lost. It did not happen from 3.5 s on, or in standard latency.
- **Cause,** by reading. `ProposeHandover` needs a standby with a claim, which follows its first whole segment. With parts, the end tag is listed before that.
- **Not attempted.** The owner could wait for a delivering session's first segment, which would delay the end for a standby that never sends one.
- **Test.** `TestStandbyThatHasJustConnectedContinuesPlaylistsWithParts` is expected to fail.
