# `backup` abandoned a download that made progress

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** 23 MB over 8 Mbit/s failed nine times, and no file was written.

**Cause.** The client's timeout of 4 to 16 s covered the whole transfer. The server likewise gave a restore's body 30 s in all.

**Fix.** The client's timeouts count from the last byte. So do the server's for these two routes, once the admin token is verified.

**Cost.** An admin can hold such a request open for longer.

**Test.** `TestBackupAndRestoreProgressOnASlowLink`.
