# A delayed write made a signed channel public

**Found by** an independent test against specifications and defaults, by a model.

**Symptom.** A write of `playback_policy: public` that a proxy had held undid a later `signed`.

**Cause.** It was not among the writes that need a precondition. Neither was `allow_direct_playback`.

**Fix.** Both need one, as does `open_saved_media`, and the commands do not repeat them after a concurrent write. Lifts of bans, keys and pools had it already. Tokens and signing keys cannot be revived, and no other field affects access.

**Cost.** Such a write without `If-Match` gets 428.

**Test.** `TestWriteThatLoosensAccessNeedsAPrecondition`.
