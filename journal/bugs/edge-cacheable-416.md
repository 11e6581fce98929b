# The edge's error 416 is cacheable

**Found by** an independent test of delivery, by a model.

**Cause.** nginx keeps a cached segment's headers when it refuses a range, so the error had `max-age=300`.

**Fix.** Its header filter runs before its range filter, so the status is not known there. A range that does not begin at byte 0 is therefore `no-store`, whether or not it succeeds. The edge itself still caches the segment.

**Test.** `TestUnsatisfiableRangeIsNotCacheable`.
