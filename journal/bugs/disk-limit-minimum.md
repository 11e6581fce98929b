# A disk limit passed validation and then failed the start

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** `storage.disk_limit: 100MB` was valid, but the server did not start, and its error named an internal option.

**Cause and fix.** The store needs two files of 64 MiB, and validation required one. It now requires 128 MiB, which refuses nothing that worked.

**Test.** The case `disk_limit: 100MB` in `internal/operations/config/config_test.go`.
