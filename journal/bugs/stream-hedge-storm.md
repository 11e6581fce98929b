# Hedges of a late stream filled the pool

- **Showed:** in simulated pools of slow workers, one late part started ever more streams.
- **Cause:** a hedge starts behind the source, so it was late itself and got a hedge.
- **Fix:** a segment has one hedge at a time, and none for a stream that has just started or delivered (`mayHedge`).
- **Test:** `TestHedgeThatStartsBehindTheSourceGetsNoHedge`.
