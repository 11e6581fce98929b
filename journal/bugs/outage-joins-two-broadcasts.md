# A ban hides a broadcast that ended before an outage

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After a metadata recovery, a ban withdrew a recording that was 71 s old, with a retention of 40 s. It repeats if all servers crash within about 3 s of a clean end, and the next broadcast waits for their return: 6 of 6 such channels, and none of 4 that had ended earlier.

**Cause.** A broadcast continues an ended window while that has open entries. They were overdue by the whole outage, but the waiting source was decided before the commit that closes them. So both broadcasts shared a window, and with it their recording and the ban. The ages of revisions, which were suspected first, were right.

**Fix.** Once the last entry is past its deadline and `MaxResultTimeout`, a new broadcast waits for that commit, as one with another ladder does. A quick return during a takeover still continues the window.

**Cost.** One commit for such a source.

**Test.** `TestBroadcastAfterAnOutageDoesNotContinueAnEndedWindow`.
