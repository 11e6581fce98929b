# Budgets for hedges, retries and repair

**Problem.** A write was late after four times the mean latency, which [bounds the hedges](write-priority.md) only at a steady load. When all disks slow down at once, the mean is still that of before:
500 writes in `TestHedgesOfRenditionsStayWithinTheirBudget` sent 1,911 hedges. A put that an overloaded server refused went to up to seven others.

**Design.** A server counts its successful writes and fetches, and each kind of extra operation, with a half-life of 1 s.

| Operation | Limit | At the limit |
| --- | --- | --- |
| Hedge or retry of a source, the lowest rendition or a worker's input | 64 plus half of the successes | It asks again within 0.5 s. |
| Hedge of another rendition or a viewer's read | 16 plus a tenth | A write asks again; a read hedges only after 1 s of silence. |
| Retry of another rendition | The same | The write fails at once. |
| Repaired copy, while writes take over 250 ms | The same | It waits. |
| Repaired copy, while [all links are busy](full-links.md#repair) | 1 plus 5% | It waits. |

Both limits apply to one count, so what can be shed never uses up what sources need. The same test now has under 150 hedges.

| Rejected | Why |
| --- | --- |
| A token bucket | Its size must follow the rate: a pause makes half of a server's writes of 100 ms late, which is 1 or 200. |
| Charging the replacement of a dead or full server | It adds no load, and denying it would fail writes that have a healthy target. |
| A limit on repair at all times | An idle cluster has no useful work, and a drain would take minutes. |
