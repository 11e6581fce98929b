# A handover dropped timely results of parts

- **Found by** the checker's new count of dropped parts, in 2 of 32 seeds of `TestRandomFaults` with low latency.
- **Symptom.** When a shard moved in a divided pool, a part became a gap although its worker had delivered it up to 0.7 s earlier. With a drain every 5 s and 11 channels, that was 14 to 29 parts in 50 s.
- **Cause.** A part is committed with its slowest rendition. Until then the other results are only in the owner's memory. A delegate offers them again to a new owner, but an owner with workers of its own just ended its streams.
- **Fix.** The previous owner offers its streams' results at the release. After a handover, the successor accepts those of earlier epochs, unless the metadata has been recovered since. Four runs then had no dropped part, and 10.3% instead of 11.6% of gaps, which vary more than that.
- **Cost.** One request per stream at a handover. A successor of release 0.4.0 ignores the offer. The offer can still lose against the successor's first commit if the part is overdue by then; no run has shown that.
- **Test.** `TestStreamedPartsAreOfferedAgainAtTheReleaseOfTheirChannel`, `TestOwnerAcceptsEarlierEpochsPartsOnlyAfterAHandover`, and `TestHandoverDropsNoResultOfAPart` in `make test-virtual`.
