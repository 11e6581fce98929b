# A rendition's part returned the source's bytes

- **Found by** an independent test of histories, by a model. It came with the longer lifetime of a broadcast's last parts, and no release has it.
- **Symptom.** A low-latency broadcast ended, and a short one without parts followed. For about 10 s, the first one's rendition parts then answered with the source's, as immutable. Its playlists returned 404 after 21 s instead of 32 s.
- **Cause.** The second window expired first, so the channel was offline while an ended window remained. The search for a rendition took an offline channel for one without windows, and returned the source's index for its caller to fail. The search for a part did not fail.
- **Fix.** Renditions, parts and playlists find their window by one function, `findListedWindow`, which looks only at the requested window.
- **Cost.** None.
- **Test.** `TestEndedWindowKeepsItsRenditionsAfterAShorterSuccessorHasExpired`.
