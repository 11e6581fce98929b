# A short ban's evidence lacked the last parts

**Found by** an independent check of clients' histories, by a model.

**Symptom.** A low-latency channel was banned for 0.1 s. Its evidence had 16 of 23 parts.

**Cause.** The evidence was selected before the open segment was sealed, and never again.

**Fix.** The ban is committed only once its last window gets no further segment.

**Cost.** None.

**Test.** `TestShortBanEndsAStreamAndKeepsItsLastParts`.
