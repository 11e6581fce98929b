# A trend measured by the controller alone

**This design was not kept.** In the other one the schedulers report their losses, so a new controller knows the trend at once. With its changes to the scheduler,
that one had 0.947 / 0.015 / 1.04 in the storm and 0.962 / 0.006 / 0.30 in the uneven pool, on the seeds of the last table. The two were not compared on one scheduler.

Cells are `capacity_share` / `missed_share` / transitions per minute, simulated at scale 0.1.

## The problem

In a storm two thirds of the slots leave within 12 s, and a server fails in the middle. A trace of the controller showed:

1. The line followed the capacity, but a job runs up to 5 s later. It was also held for 4 s after the failure, while the backlog grew to 9 s.
2. The failed server's last report and its workers' arrival elsewhere counted twice.
3. Returning workers counted only after their first results.
4. For 20 s after a loss the budget was the lowest measurement, which was 8% below the true capacity in an uneven pool.

## Each change

Seed 1, with the scheduler of release 0.3.1 and bounded matching. Rows 3 to 5 include row 2.

| Change | Storm | `preempt-most` | Uneven pool | `noisy-capacity` |
| --- | --- | --- | --- | --- |
| None | 0.890 / 0.067 / 1.28 | 0.949 / 0.0116 / 0.34 | 0.926 / 0.013 / 0.42 | 0.980 / 0 / 0.041 |
| No caution after a loss | 0.895 / 0.066 / 1.23 | 0.951 / 0.0116 / 0.33 | 0.931 / 0.013 / 0.43 | 0.977 / 0 / **0.066** |
| Unproven workers count | 0.888 / 0.066 / 1.25 | 0.969 / 0.0116 / 0.34 | 0.934 / 0.013 / 0.44 | 0.974 / 0 / 0.070 |
| The capacity's trend | 0.896 / 0.056 / 1.18 | 0.951 / 0.0116 / 0.33 | 0.934 / 0.012 / 0.43 | 0.977 / 0 / 0.072 |
| A backlog ends the hold, and misses withdraw the credit for idle slots | 0.896 / 0.050 / 1.14 | 0.949 / 0.0116 / 0.34 | 0.929 / 0.011 / 0.38 | 0.977 / 0 / 0.066 |

What failed, and what replaced it:

- **No caution** costs `noisy-capacity` 60% more transitions. It stays, but only after a real fall of 12%, allows a gain of 6%, and ends with a steady rise.
- **All unproven capacity** made the line follow the churn: 0.047 transitions instead of 0.030 in `preempt-800`. The first 3% do not count.
- **A trend of the capacity** took `busy-hosts`, whose single slowdown is measured as a ramp, down to 0.20 of the demand with 0.76 available. The trend counts slots, and leaves at least 55%.
- **A faster drain under every backlog** cost `preempt-half` a third more transitions, because that backlog is mostly lost already. It applies only during a rapid fall, where it halved the storm's misses.
- **A new controller's inherited limit** was taken while a third of the demand was missing, and kept 0.56 admitted of 0.74 for 8 s. It is gone.
- Counting unproven workers in the mean of a swing gave `noisy-capacity` 1.000 instead of 0.981 at scale 0.25; a smaller overcommit takes back half of that.

## Together

Means of seeds 3 and 4, which were not used for the table above.

| Scenario | Release 0.3.1 | With these changes |
| --- | --- | --- |
| Storm | 0.898 / 0.055 / 1.15 | 0.911 / 0.026 / 1.09 |
| Uneven pool | 0.929 / 0.013 / 0.45 | 0.937 / 0.008 / 0.41 |
| `preempt-most` | 0.950 / 0.011 / 0.33 | 0.970 / 0.011 / 0.36 |
| `lease-storm` | 0.972 / 0.002 / 0.16 | 0.979 / 0.002 / 0.16 |
| `decline` | 0.976 / 0.011 / 0.39 | 0.980 / 0.008 / 0.40 |
| `staircase` | 0.965 / 0 / 0.30 | 0.979 / 0 / 0.31 |
