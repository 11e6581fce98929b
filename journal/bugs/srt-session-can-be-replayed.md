# A recorded SRT session can be replayed

**Found by** a review of the protocol, by a model.

**Symptom.** A recorded handshake is accepted from another address, until the stream key is rotated.

**Cause.** The listener's only contribution is a cookie, which the key does not authenticate. Nothing in the message is both authenticated and dated.

**Open.** A server can thus tell a replay only by remembering every earlier session key of the channel, for ever and cluster-wide. That is an unbounded record and a commit for each connection, and gosrt exposes neither the key nor its salt. A bounded cache only postpones the replay. Neither would protect the stream from whoever can record it, since AES-CTR authenticates no packet. A challenge would need other clients. RTMPS and HTTPS are not affected.

**No complete fix is possible.** The listener proves nothing to the caller either: its response repeats the caller's key message. So someone on the path can answer a caller, record the session, and deliver it hours later.
The servers then see that key for the first time, in the same bytes as from a live caller, and no memory of keys tells the two apart. By reading gosrt, one such handshake also admits every older recording, because a key message during the connection replaces the key.
A record of salts would stop only someone who has seen nothing but accepted handshakes, and would lock out an encoder that repeats its salt. It was not built.

**Test.** `TestRecordedHandshakeIsRefused`, which is expected to fail.
