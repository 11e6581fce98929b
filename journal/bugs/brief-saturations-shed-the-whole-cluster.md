# Brief saturations of single servers shed the whole cluster

- **Found by** [run 13](../separate-machines.md#runs-13-to-15) on separate machines, by a model.
- **Symptom.** With links 70% full, 48 servers went down to the lowest rendition three times in 165 s, and `capacity_share` was 0.37. No server reported that half of them were saturated.
- **Cause.** `findBottleneck` makes the cluster's line follow any one server with a full weight that has been saturated for 1.5 s. Each such event took 22% of the remaining sheddable load, and restarts the hold of 8 s before a recovery that begins slowly.
  The events become more frequent with the number of servers, but the step did not become smaller. The run's metrics do not name the servers that moved the line, so this cause is inferred from the code and from the table.
- **Fix.** For disks and links, [the step follows the share of the saturated servers](../link-steps.md), down to a fifth. Run 13 was not repeated. Events that are closer than the hold still add up, but more slowly.
- **Cost.** One server that stays saturated, and keeps its shards, is relieved some seconds later.
- **Test.** `TestBriefSaturationsOfSingleServersKeepHalfOfTheWork`.

In that test's model, one of 48 servers is saturated for 2 s, and another one each time:

| Period, s | 2 | 4 | 6 | 10 | 20 |
| --- | --- | --- | --- | --- | --- |
| Admitted share of the demand after 60 s | 0.02 | 0.02 | 0.03 | 0.10 | 1.00 |
| Its mean | 0.10 | 0.16 | 0.22 | 0.33 | 0.79 |
| With the fix, after 60 s | 0.12 | 0.30 | 0.48 | 0.68 | 1.00 |
| Its mean | 0.41 | 0.60 | 0.71 | 0.82 | 0.97 |
