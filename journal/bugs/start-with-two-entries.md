# With segments of 4.4 s, viewers start with two entries

**Found by** an independent check of a recorded history, by a model.

**Cause.** A new window was held for at most 8.25 s, the time of two more segments of 4 s. The third segment of 4.4 s comes after 8.8 s.

**Fix.** While the window has two entries, the limit is 9.25 s, which allows for the longest segments.
A first attempt added only the first segment's excess over 4 s. Another independent test showed that the later ones can be longer than the first.

**Cost.** Such a broadcast becomes playable up to 1 s later, and so does one that stalls after two segments.

**Tests.** `TestLongSegmentsAlsoGetAStartBuffer` and `TestStartBufferDoesNotDependOnTheFirstSegmentsDuration`.
