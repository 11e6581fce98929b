# A video pause disconnected a publisher with intra refresh

- **Found by** an independent test of ingest, by a model. Version 0.3.0 passed that case.
- **Symptom.** A pause of 6 s in a refresh of 2 s ended the stream with "intra refresh takes longer than a segment". So did 3.8 s of dropped frames. After a jump, renditions froze for a refresh, and `push` could get 400.
- **Cause.** An encoder counts its refresh in frames, but the check counted the gap. The jump's discontinuity was put on the next refresh, whose jobs then had no preroll.
- **Fix.** A refresh with a gap is not judged, and a refresh gets no discontinuity for a jump; the timeline is continuous anyway. Two consecutive refreshes share 4 s of pauses, which bounds the preroll.
- **Cost.** A pause in the refresh after a pause loses its sound. A refresh that is always too slow, in video that always has gaps, is refused only by the limit of the preroll.
- **Test.** `TestVideoGapsDoNotCountTowardsTheIntraRefreshLimit`.
