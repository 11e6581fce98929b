# Intra refresh and open GOPs hid a wrong worker

- **Found by** an independent test of workers, by a model.
- **Symptom.** A worker with black pictures was not quarantined after 85 s; 21 checks were inconclusive.
- **Cause.** Any log line marked the source as damaged, but a decoder that starts at a recovery point reports the reference pictures before it as missing.
- **Fix.** Those messages are ignored if the decode does not start at an IDR picture. Any other message, or a truncated log, still makes the check inconclusive.
- **Cost.** In such a source, a lost reference frame no longer makes a check inconclusive by its log alone.
- **Test.** `TestVerifyJudgesResultsOfSourcesWithRecoveryPoints`.
