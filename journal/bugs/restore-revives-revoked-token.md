# A restore revived a revoked token, and a rotated join token was lost

- **Showed:** after the loss of all disks and a restore of an earlier backup, a revoked admin token worked again if the servers' directories were read-only. With writable ones, a rotated `join.token` got 401.
- **Cause:** only the restoring server's own file counted, and the operator's revocations were never sent. `token revoke` recorded nothing at the top level once the token's file was replaced. Servers that had seeded an admin token shut out the operator's seed.
- **Fix:** every server at its start, the seed and `restore` put their revocations into the store, where they apply to each token that is added later. `token revoke` always records. The first command's seed [follows the servers' once](../first-tokens.md).
- **Test:** `TestRestoreAfterARotationLeavesOnlyTheNewTokensValid`, `TestRestoreSendsTheRevocationsToAClusterThatIsSeededAlready`, `TestRevocationsOfOneServerApplyToARestoreThroughAnother`, `TestEmptiedClusterRefusesARevokedTokenInItsFiles`.
