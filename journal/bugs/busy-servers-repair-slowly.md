# Busy servers repair their copies slowly (open)

- **Found by** [the audit](../real-time-suites.md) on six saturated cores: the repair after two empty disks took over its allowed minute.
- **Symptom.** Segments have one copy for longer, and a second failure may not follow meanwhile. In virtual time, with 20 writes a second, 316 of a minute's 1,200 objects still had one copy after a minute. With idle cores none had.
- **Cause.** While cores or writes are busy, [repair's budget](../storage-budgets.md) is 16 operations plus a tenth of the useful ones, with a half-life of 1 s. On busy links it is 1 plus 5%.
- **Not fixed.** A larger budget [made sources late](../full-links.md#repair). Expiry ends the deficit after `retention`.
- **Expected failure.** `TestBusyServerRepairsItsCopiesWithinAMinute`.
