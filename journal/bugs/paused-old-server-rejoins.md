# A paused server of an earlier release rejoined, and made signed channels public

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A server of 0.3.1 was paused, the others were upgraded, and `server remove` let the format version rise. It then resumed, registered again and passed `/readyz`.
  Its next write of a channel dropped the fields that it did not know, among them `playback_policy`.
- **Cause.** Only a start compared the format version with the release's.
- **Fix.** The first of the two commits that raise the version also writes `min-format-version`. A member wraps each transaction of a caller older than itself in a comparison with that key, so the check and the write have one revision.
  The leader applies the same check to a member that asks to join. The old process loses its heartbeat, fails `/readyz`, and logs "run a newer release".
  The key of the cluster's settings is exempt, because every release learns from it at its start that it must exit.

| Rejected | Finding, by reasoning |
| --- | --- |
| A condition in the client | The old binaries cannot be changed. |
| A tombstone that makes the old heartbeat fail, so that the process exits | A write can precede the first heartbeat after the pause. |
| A value of `latest-recovery` that no record has, since old calls are conditional on it | They would repeat each call without a delay. |

- **Cost.** One header per call to another server's member. During an upgrade, one more comparison per call of an old server.
- **Test.** `TestServerBelowTheFormatVersionIsFenced`. The finder's script passes, with the expected version changed from 4 to 5.
