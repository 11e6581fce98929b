# Audio that returned after a dropout was cut

- **Found by** a comparison of releases on seeded streams, by a model. Version 0.3.0 failed too.
- **Symptom.** Late audio lost up to 0.7 s after a dropout. If both tracks stalled and the audio returned first, up to 1.6 s of it was lost.
- **Cause.** Once audio had stopped, a segment waited only 0.1 s for it, however late it usually was. And a gap in the video was removed whole if the audio lacked any second of it.
- **Fix.** A segment waits for the audio's usual delay. A gap of up to 4 s stays if over 0.5 s of new audio has arrived during it.
- **Cost.** During a dropout, segments are as late as while audio arrives.
- **Test.** `TestLateAudioAfterADropoutIsKept`, `TestAudioThatReturnsBeforeTheVideoIsKept`.
- **Limit.** A gap with less audio than that counts as a stall of both tracks, and is removed whole. Gaps of over 4 s have [their own fix](dropout-in-long-pause.md).
