# A wrong verifier keeps a wrong worker beyond 60 s

**Found by** repeated runs of `TestWrongWorkersAreRemoved`, by a model. One of about 330 failed.

**How it showed.** The second of two wrong workers was removed after 63 s.

**Cause.** One verdict of right ends a check, and the next came up to 30 s later, even if that verifier had been removed meanwhile. Two wrong workers could also approve each other.
The failed run logged no verdicts; a traced run showed the first case, and the policy's model shows the long delays.

**Fix.** When a worker leaves a server, those that it approved there are checked with their next result. A worker is verified by one that it has approved only if no other is available.
In 20,000 modelled pools with two wrong workers of twelve, the slowest removal took 33 s instead of 79 s, and none instead of 202 took over 45 s.

**Cost.** On average one early check for each worker that leaves, within the existing rate limit. Approvals by another server's workers are not tracked.

**Test.** `TestWrongVerifierDoesNotProtectAWrongWorker`.
