# A full cluster admitted a flood after an outage

**Found by** a model, while tracing [CPU starvation](cpu-starvation.md).

**How it showed.** Servers that had refused a flood admitted it within 3 s of the starvation's end. One went from 89 to 201 channels, and the cluster never recovered.

**Cause.** Admission corrects its low estimates by the measured excess, and takes the smallest of the last 12 s so that passing costs refuse nothing.
A server without CPU time or a quorum uses little, and gives up its shards. So it forgot the excess just when the refused publishers were waiting and the live ones had a backlog.

**Fix.** A window with a sample in which the server had no quorum, was slow, or had a queue while others took a third of its cores, cannot lower the excess below that of the last window without one.

**Runs.** The starvation test at half scale: 225 channels and a flood of 900, on three servers with a quota of 0.6 cores each, cut to about 0.09 from 28 s to 36 s. The load tool had two other cores.

| Build | Admitted after the starvation | `source_late` | Slowest source saved from 48 s, s |
| --- | --- | --- | --- |
| Before | 267; 281 | 1,148; 740 | 18.9; 7.6 |
| After | 0; 0 | 250; 270 | 2.2; 4.8 |

In the first run, the servers could not read their cgroup's usage, so they paced too little.

**Cost.** If channels become cheaper during an outage, admission learns it 4 s after the end.

**Test.** `TestOutageMakesNoRoomForAFlood`.
