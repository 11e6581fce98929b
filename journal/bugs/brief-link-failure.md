# A link that failed for 2 s disconnected every stream of one end

- **Found by** an independent test, by a model. It was in no release.
- **Symptom.** 3 s after the link worked again, one of its servers disconnected all publishers, whose segments were being saved.
- **Cause.** The verdict `failed_link` lasted at least 5 s, which is also the time after which an isolated server disconnects its streams.
- **First fix.** With that reason, only a stream whose save had hung for 2 s was disconnected. [A lasting failure](lasting-link-failure.md) still disconnected those.
- **Fix.** Relays have replaced the verdict.
- **Test.** `TestStreamsContinueOnBothEndsOfAFailedLink/brief`.
