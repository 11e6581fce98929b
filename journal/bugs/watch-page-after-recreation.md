# The watch page froze after its channel was created again

- **Found by** an independent test of clients and connectors, by a model.
- **Symptom.** After a deletion and a new broadcast under the same name, an open page threw a `TypeError`, and showed no picture until a reload.
- **Cause.** The new channel counts from 0. The first fix recognized that by a later date under an earlier sequence number, which fails if the old broadcast ran ahead of real time.
- **Fix.** A URI names one segment for all time. A source playlist that does not begin after the previous one, and shares no URI with it, is another channel's. A session plays the URLs of one window, and a stall reloads the source playlist at once.
- **Not chosen.** The window's number in `master.m3u8`: that playlist is held for 8 s at a start, during which the page locates the broadcaster, and it has no number during a rolling upgrade.
- **Tests.** `test/players/channel.test.js`, and `CASES=created-again make test-players PLAYER_TESTS=watch`.
