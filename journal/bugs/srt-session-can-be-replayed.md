# A recorded SRT session can be replayed

**Found by** a review of the protocol, by a model.

**Symptom.** A recorded handshake is accepted from another address, until the stream key is rotated.

**Cause.** The listener's only contribution is a cookie, which the key does not authenticate. Nothing in the message is both authenticated and dated.

**Open.** A server can thus tell a replay only by remembering every earlier session key of the channel, for ever and cluster-wide. That is an unbounded record and a commit for each connection, and gosrt exposes neither the key nor its salt. A bounded cache only postpones the replay. Neither would protect the stream from whoever can record it, since AES-CTR authenticates no packet. A challenge would need other clients. RTMPS and HTTPS are not affected.

**Test.** `TestRecordedHandshakeIsRefused`, which is expected to fail.
