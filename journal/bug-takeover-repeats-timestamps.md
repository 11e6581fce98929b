# A takeover from another server can repeat timestamps

**Found by** an independent test of recorded histories, by a model. It is open.

**Symptom.** A second publisher took over on another server, and timestamps went back by 3.9 s at the discontinuity. That is valid HLS, but mpv may freeze for as long.

**Cause.** A stream reads the timestamps to continue before it muxes and stores its first segment. A predecessor on another server can commit a segment in between.
The interval is one replicated write and one commit.

**Not fixed.** The owner could refuse the outdated segment, but the segmenter has released its frames by then, and has dated the following segments from it.
Refusing the predecessor from the query on would discard its segment although the successor may never save one. Neither was implemented.

**Test.** `TestTimestampsContinueInATakeoverFromAnotherServer`, which is expected to fail.
