# One silent name server prevented connections between servers

- **Found by** an independent test of the operator's manual, by a model. Release 0.3.0 has it too.
- **Symptom.** The servers had host names, and the first of two name servers was down. A restarted server was not ready after 90 s. When the name server died with a server, eight channels had over 40 gaps in 160p30.
- **Cause.** Each lookup took the resolver's 5 s, and each dial canceled it after 1 s or less.
- **Fix.** `platform/resolver`. A lookup outlasts its dial. While it takes over 100 ms, or fails, dials use the previous answer. The restart then took 6.9 s, and the death left 5 gaps.
- **Remainder.** An independent test of the fix, by a model, showed that a worker could not fail over to a server that it had never dialed. Workers and `push` now look up all servers in advance (`TestJoinReportsTheURLsThatAFailoverNeeds`).
- **Limits.** A process's first lookup of each name still waits. Webhooks do not use the cache, because a former address may belong to another party.
- **Tests.** `TestLookupOutlastsItsCaller`, `TestPreviousAnswerIsUsedOnlyWithoutANewOne`. They cover the resolver alone; the finder's scripts showed the bug and the fix on real processes.
