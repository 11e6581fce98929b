# Viewers' handshakes made RTMPS connections fail

- **Found by** an independent test of histories under overload, by a model. Release 0.4.0 has it.
- **Symptom.** While viewers' new TLS connections saturated the cores, 4 of 15 handshakes on `listen.rtmps` failed, also for live channels.
- **Cause.** All listeners shared one class of handshakes, whose surplus times out after 3 s.
- **Fix.** `listen.rtmps` has a class and a share of its own. So has `listen.viewer`, whose surplus follows all other handshakes and workers' joins. On `listen.http`, a publisher still cannot be told from a viewer before its request.
- **Cost.** A flood of handshakes on either listener gets another 5% of the cores before the higher renditions.
- **Test.** `TestViewersDoNotUseTheHandshakeShareOfRTMPS`, `TestFloodOnTheViewersListenerDelaysNoOtherHandshakeOrJoin`.
- **Open** on `listen.http`: `TestPublisherReconnectsThroughAFloodOfViewersHandshakes` is expected to fail.
