# Congested servers refuse the hedges of a paused one (open)

**Found by** the review in [overload](overload.md), from the code.

**How it shows.** While writes take over 250 ms, hedges get 503, so a segment whose server pauses waits up to 6 s, and can miss its 8 s.

**Attempt.** In virtual time, with 72 channels and syncs of 400 ms in every object store, a pause gave slowest sources of 3.1, 4.2 and 5.7 s, and no violation. Without any refusal it was 2.7 s (one run).
With syncs of 700 ms and a publisher whose upload takes 4 s, the source took 8.5 to 15.5 s in five of six runs. The refusal lapses whenever one sample is below the threshold, so that run is not deterministic.

**Not changed.** Accepting hedges after a failure would also accept those of the congested servers' own publishers, which collapsed the saturated runs in [overload](overload.md). A hedge does not name the server of its first attempt.

**Test.** `TestPauseBesideACongestedServerMakesNoSourceLate` is expected to fail. It has the real publisher, and a model of the congested server.
