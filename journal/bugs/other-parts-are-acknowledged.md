# A part with other bytes was acknowledged as identical

- **Found by** an independent test of fault histories, by a model.
- **Symptom.** Saved parts that were sent again with other bytes got 200 for 10 of 12 parts. Those bytes were never served.
- **Cause.** The log has one checksum per segment, so the owner cannot compare a prefix. The server then remembered the unverified upload, and continued it.
- **Fix.** The server reads the saved segment and compares the bytes before it confirms a duplicate of open parts.
- **Cost.** Such a duplicate takes one more call, and a read if later parts are saved.
- **Tests.** `TestNumberedPartsAreValidatedAndIdempotent`.
