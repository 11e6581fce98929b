# A server that stayed slow took its shards back again and again

- **Found by** an independent load test, by a model, on release 0.3.1.
- **Symptom.** One of six servers had a link for 40% of its load. It took shards back every 20 s, and each return caused gaps in every rendition and late appends. Killing it caused none.
- **Cause.** Without load the link looks healthy. The accusation's duration doubled only after a relapse within 6 s, but shards returned after 8 s. A server had no weight, so it could not keep a smaller share.
- **Fix.** A slow server returns with the lowest [weight](../placement.md), which rises more slowly after each relapse. A relapse within a minute also doubles the accusation.
- **Tests.** `TestServerThatIsSlowUnderLoadReturnsLessAndLessOften`, which had 11 returns in 150 s, and `TestWeakServerCostsNoRendition`.
