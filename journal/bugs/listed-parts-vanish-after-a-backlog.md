# Listed parts got 404 after a backlog or a late listing

- **Found by** an independent test of the system's limits, by a model, which traced the load tool's `object_missing`.
- **Symptom.** A low-latency publisher stalled for 26 s and then sent its backlog. All 24 parts of a playlist got 404 1.1 s after it had listed them. On starved servers, parts got 404 from 11.5 s after a client first saw them. Their segments stayed readable. Release 0.4.0 has the bug too.
- **Cause.** A part's URL resolves only through the window, which counted a segment's 24 s from its save. Neither a late listing nor the removal of the part's tag counted.
- **Fix.** A segment with parts stays until it has been in every playlist for 24 s, and the 12 s of media that displace its tags have been for 12 s. An [ended window](last-parts-vanish-early.md) also stays for 24 s after its last listing.
  Snapshots of version 5 store the revision of each listing. A successor dates it no earlier than it was, or else counts from its takeover.
- **Limits.** The bounds of 128 entries and `reconnect_window` + 48 s still come first. An ended playlist cannot change, so its last parts expire together with it.
- **Cost.** One revision per segment in a snapshot. With parts, a window is longer for up to 12 s more after a backlog, and for 24 s after a takeover by a server that has just started.
- **Tests.** `TestListedPartsStayReadableAfterABacklogOrALateListing`, `TestLastPartsStayReadableAfterALateListing`; `TestPartsKeepTheWindowWithinItsMaximumLength` checks the bound. Starved servers were tested only there, not as processes.
