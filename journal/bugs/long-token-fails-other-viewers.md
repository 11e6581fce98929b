# A long invalid token made the edge answer 400 to others

**Found by** an independent test of delivery, by a model.

**Symptom.** After a request line of 8,192 bytes, a recording's playlist answered 400 for the rest of the second.

**Cause.** In a public channel with a hexadecimal scope, the token was forwarded but not in the key. The updater refused the longer header, and that was stored.

**Fix.** The check says when the scope does not depend on the token, and the edge then removes it. A valid token has at most 1,024 bytes.

**Cost.** None.

**Test.** `TestLongInvalidTokenFailsNoOtherViewer`.
