# The watch page froze after its channel was created again

- **Found by** an independent test of clients and connectors, by a model.
- **Symptom.** After a deletion and a new broadcast under the same name, an open page threw a `TypeError`, and showed no picture until a reload.
- **Cause.** The new channel counts from 0. The page noticed that only from a 404 for the source playlist, which it reads for 8 s of every 40 s.
- **Fix.** A playlist with a later date under an earlier sequence number begins a new timeline, and a playback session of the old one ends.
- **Test.** `test/players/channel.test.js`, "the playlist of a channel that was created again". The finder's case also passes in Chromium.
- **Open, without a test.** The error remains if the old broadcast ran ahead of real time, because the new dates are then no later. An independent test of the fix, by a model, found it.
