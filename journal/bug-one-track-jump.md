# Sound lost its sync after a jump in one track

- **Found by** the project's own tests, written by a model.
- **Symptom.** Of 1,000 simulated publishers with still periods, 414 stayed out of sync after a jump in the video, and 159 after one in the audio. Jumps under 1.25 s were missed in up to 78.
- **Cause.** One frame's skew was compared with the mean skew, which audio that is sent in groups blurs by up to 0.4 s.
- **Fix.** Each step proposes the correction that undoes it, and the peak skew of the next second decides. [The design and its numbers](input-repair.md#realigning-by-arrival).
- **Cost.** A segment may wait up to 2 s for that decision, only after a step.
- **Test.** `TestRandomPublishersStayInSync`, `TestSoundAndPictureStayTogether`.
