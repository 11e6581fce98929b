# A memory error in etcd is served (open)

- **Found by** the [design of the metadata's integrity](../metadata-integrity.md).
- **Symptom.** A member answers with a value that has changed in its memory, for up to 10 s, or about a minute in a large database. The only member of a cluster has no other to compare with, and never notices.
- **Cause.** The database has no checksums. Members compare hashes every 5 s, and a read does not wait for that.
- **Not fixed.** A checksum in each value changes every stored format, and covers neither revisions nor lost keys. The manual asks for ECC memory.
- **Expected failure.** `TestMemoryErrorIsNotServed`. It has one member, so that no comparison races with its read.
