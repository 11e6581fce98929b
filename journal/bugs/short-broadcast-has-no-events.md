# A short broadcast had no webhooks

**Found by** an independent test of publishing clients, by a model, as a lead.

**Symptom.** A broadcast of 2 s had playlists, but neither `broadcast.started` nor `broadcast.ended` was posted.

**Cause.** A broadcast is announced when its first segment is listed in every playlist, 3.7 s after the save, and only while it is live. The end of an unannounced one has no event.

**Fix.** The request to end such a broadcast first commits its announcement (`Channel.PrepareClose`). No record is new, so older servers read the log.
A timeout does the same, since a `reconnect_window` of 5 s can end before the first listing.

A history with one server of 0.3.0 still had 19 of 165 ends without a webhook, all after streams of under 8 s. With no such server and no faults, none of 154 lacked one.

**Cost.** That request takes two commits instead of one.

**Tests.** `TestBroadcastThatEndsBeforeItsFirstListingHasBothEvents` and `TestBroadcastThatTimesOutBeforeItsFirstListingIsAnnounced`.
