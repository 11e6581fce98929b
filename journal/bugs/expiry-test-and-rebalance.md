# The expiry test failed once in 150 runs

- **Found by** repeating the tests, by a model.
- **Symptom.** `TestExpiryContinuesAfterARestartOfAllServers` found 24 kept segments, where it allowed 23.
- **Cause.** The test. Balancing sometimes moves the shard 8 s after the restart, and each takeover keeps the window for up to 12 s, as documented. Of 200 traced runs, the one with a second owner kept 24, and the others 21 to 23.
- **Fix.** The limit rises by those 8 s only in a run in which the shard has moved.
