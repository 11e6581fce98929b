# Playback tokens for another audience were accepted

**Found by** an independent test against specifications and defaults, by a model.

**Symptom.** With an imported key, a token with another service's `aud`, or with an unknown `crit`, got 200.

**Cause.** The library checks neither by default (RFC 7519, 4.1.3; RFC 7515, 4.1.11).

**Fix.** An `aud` must contain `sparecast`, and any `crit` is refused.

**Cost.** A site that sets `aud` must add that value.

**Test.** `TestTokensOfASite`.
