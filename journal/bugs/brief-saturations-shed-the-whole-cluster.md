# Brief saturations of single servers shed the whole cluster

- **Found by** [run 13](../separate-machines.md#runs-13-to-15) on separate machines, by a model.
- **Symptom.** With links 70% full, 48 servers went down to the lowest rendition three times in 165 s, and `capacity_share` was 0.37. No server reported that half of them were saturated.
- **Cause.** `findBottleneck` makes the cluster's line follow any one server with a full weight that has been saturated for 1.5 s. Each such event takes 22% of the remaining sheddable load, and restarts the hold of 8 s before a recovery that begins slowly.
  The events become more frequent with the number of servers, but the step does not become smaller. The run's metrics do not name the servers that moved the line, so this cause is inferred from the code and from the table.
- **Open.** No fix has been tried. The step could follow the share of the servers that are saturated.
- **Expected failure.** `TestBriefSaturationsOfSingleServersKeepHalfOfTheWork`.

In that test's model, one of 48 servers is saturated for 2 s, and another one each time:

| Period, s | 2 | 4 | 6 | 10 | 20 |
| --- | --- | --- | --- | --- | --- |
| Admitted share of the demand after 60 s | 0.02 | 0.02 | 0.03 | 0.10 | 1.00 |
| Its mean | 0.10 | 0.16 | 0.22 | 0.33 | 0.79 |
