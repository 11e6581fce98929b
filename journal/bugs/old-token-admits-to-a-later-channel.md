# A playback token admitted to a later channel of its name

- **Found by** the developer of [private playback](../private-playback.md#limits-that-no-change-here-can-remove), a model, as a limit of its design.
- **Symptom.** A site's token without `channel_id` still played after its channel was deleted and another took the name.
- **Cause.** `sub` is the name, and the verifier compared nothing else.
- **Fix.** A recreated channel stores when its predecessor was deleted, and refuses such a token if its `iat` is earlier.
- **Cost.** If a site's clock is behind the servers', its tokens without `channel_id` are refused for that long after the deletion.
- **Open.** A token without `iat` is still admitted. So is one with it, if the name is reused after more than a day.
- **Tests.** `TestTokenFromBeforeADeletionAdmitsToNoLaterChannel`, and the expected failure `TestTokenWithoutChannelIDAdmitsToNoLaterChannel`.
