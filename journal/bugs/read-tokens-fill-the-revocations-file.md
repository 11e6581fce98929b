# Read tokens filled the file of revocations

- **Showed:** in a review. Each expiring read token stayed in `revoked-tokens.json` for good, and each revocation rewrote that file on every server. Beyond about 18,000 entries, the seed of a cluster that had lost its metadata exceeded its size limit.
- **Cause:** the file took every token with an expiry or a revocation, although it serves the tokens that files can seed.
- **Fix:** it omits read tokens. After a loss of the metadata, a backup from before the revocation of one revives it, as it lifts a later ban.
- **Test:** `TestReadTokensAreNotSavedBesideTheTokenFiles`.
