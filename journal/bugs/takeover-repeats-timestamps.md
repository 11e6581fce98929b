# A takeover from another server repeated timestamps

**Found by** an independent test of recorded histories, by a model. 0.3.0 has it too.

**Symptom.** A second publisher took over on another server, and timestamps went back by 3.9 s at the discontinuity. That is valid HLS, but mpv may freeze for as long.

**Cause.** A stream reads the timestamps to continue before it muxes and stores its first segment. A predecessor on another server can commit a segment in between.
The interval is one replicated write and one commit.

**Fix.** The owner refuses a stream's first segment that does not continue the playlists. The stream then shifts the timestamps of that segment and of all later ones, and stores it again.
With real processes whose cuts were within 0.1 s of each other, timestamps went back in 0 of 30 takeovers, against 10 of 30.

**Rejected.** Refusing the predecessor from the query on would discard its segment although the successor may never save one.

**Cost.** One more write and commit in such a race. A jump of up to 0.5 s is not refused, and owners of older releases refuse none.
After three shifts the segment is saved unchecked, so that a predecessor that is faster than real time cannot prevent the takeover.

**Tests.** `TestTimestampsContinueInATakeoverFromAnotherServer`, `TestShiftedSegmentEqualsOneMuxedAtThatTime`.
