# FFmpeg had all of the worker's access

- **Found by** an independent test of defaults, by a model.
- **Symptom.** A wrapper in FFmpeg's place read the join token, inherited the lender's variables and wrote the lender's files.
- **Cause.** Only `SPARECAST_*` variables were withheld.
- **Fix.** [The sandbox](../encoder-sandbox.md).
- **Test.** `TestProgramReachesNoFileSocketOrProcess`, `TestParentIsProtectedAndStaysUnconfined`, `TestProgramReachesOnlyTheFilesThatItsArgumentsName`.
