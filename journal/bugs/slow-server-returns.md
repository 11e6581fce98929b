# A server that stays slow takes its shards back again and again (open)

- **Found by** an independent load test, by a model, on release 0.3.1.
- **Symptom.** One of six servers had a link for 40% of its load. It took shards back every 20 s, and each return caused gaps in every rendition and late appends. Killing it caused none.
- **Cause.** Without load the link looks healthy. The accusation's duration doubles only after a relapse within 6 s, but shards return after 8 s. A server has no weight, so it cannot keep a smaller share.
- **Test.** The expected failure `TestServerThatIsSlowUnderLoadReturnsLessAndLessOften` delays a server's links while it owns shards. It returns 11 times in 150 s; a doubling would allow 5.
