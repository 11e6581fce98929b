# Segments of a few frames after a recovery point failed, or repeated a picture

- **Found by** an independent test of the media fixes, by a model, as a lead. It repeated on real processes.
- **Symptom.** An open GOP at 2 fps with a gap of 3 s gave two gaps with the reason `input`. Short segments of open GOPs and of intra refresh also repeated a picture in place of their last ones, at up to 10 fps.
- **Cause.** There were two. A gap can force a cut among a recovery point's leading pictures, and the next job's preroll started at that point, although they refer to the GOP before it.
  And if the input ends while the picture that completes a recovery is still in the reorder buffer, FFmpeg 5.1 discards the other pictures there.
- **Fix.** A preroll of up to 16 frames also holds the previous GOP, which the worker decodes only if its segment has leading pictures. A job that ends within a segment's first 16 frames, after a complete recovery, uses `-flags2 +showall`.
- **Result.** Of 140 generated streams at 2 to 30 fps, most with two gaps, 34 had a failed job or a wrong decoded frame, and now one has: FFmpeg's pictures are not exact after one of its refreshes. The renditions of the other 106 streams are the same bytes.
  Of 80 streams with dropped encoded frames, 16 changed, and none for the worse where the source could be compared.
- **Cost.** Such a job fetches another GOP. The frames of a [divided run](long-b-frame-run.md) are still out of order. A verifier of an earlier release may call the right pictures of such a segment wrong.
- **Test.** `TestRenditionsOfASegmentThatStartsWithLeadingPictures`, `TestRenditionsOfAShortSegmentAfterARecovery`.
