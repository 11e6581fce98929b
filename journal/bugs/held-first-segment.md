# A held first segment outlasted a ban, and lost its stream's tail

**Found by** an independent test of streams' reconnects, by a model. Both are regressions of an attempt to [keep an ended window](new-broadcast-removes-ended-window.md).

**Symptom.** A first segment that followed an ended broadcast got 201 up to 4.1 s after its key's rotation or its channel's ban.
FFmpeg sent three short clips in turn to three servers. In 16 of 16 series over RTMP and HTTP, timestamps went back by 4 s, and 8 lost the second clip's last 1 or 2 s.

**Cause.** The owner held that segment for up to 4.5 s. The check of the stream key and the query for the timestamps to continue both assume that the commit follows at once.
The stream's later segments waited too, so a successor on another server overtook them.

**Fix.** The hold is removed. The same uploads were answered within 0.1 s, and all 12 series were saved whole, with continuous timestamps.

**Rejected.** A retryable answer, or a second check of the key, fixes only the ban, and FFmpeg's segment muxers do not retry. Any wait also leaves only 3.5 s of the promised 8 s for a failure.

**Cost.** As in 0.3.0, a viewer who polls can miss the last entry of a broadcast that another follows at once.

**Tests.** `TestBroadcastAfterAnEndedOneSavesNothingAfterItsKeyRotation`, `TestShortStreamAfterAnEndedOneIsSavedWhole`.
