# A delayed restore lifted a later ban

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** An overwriting restore waited at a paused server while its retry succeeded. It then undid a ban, a rotation and a deletion.

**Cause.** A restore bypassed the conditions that these writes need elsewhere.

**Fix.** If it would loosen access, it gets 428 with the registry's version as its ETag. With that in `If-Match`, it loosens no record that has a later version. The command does both steps.

**Cost.** An API client, and release 0.4.0's command, get 428 for such a restore. The first request is sent twice.

**Test.** `TestDelayedRestoreLoosensNothing`.
