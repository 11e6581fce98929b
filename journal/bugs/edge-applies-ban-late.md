# The edge applied a ban to token holders after 6 s

**Found by** an independent test of delivery, by a model.

**Symptom.** A cached segment answered 200 for 5.9 s after the ban.

**Cause.** The check's `max-age=5` lasts until the end of a second, and an origin may lag by 2 s.

**Fix.** `max-age=2`.

**Cost.** A viewer with a token causes a check about every 4 s instead of 8 s.

**Test.** `TestBanAppliesToTokenHoldersWithinTheScopeLifetime`.
