# `restore` and `channel list` failed with servers of 0.2

**Found by** an independent test of the operator's tools, by a model, as an observation.

**How it showed.** Both printed `limit is "25000", expected 1 to 1000 (status 400)`.

**Cause.** 0.3.0 raised the largest page of channels, and the commands always ask for it. `restore` lists the channels to find deleted ones.

**Fix.** After a 400, they repeat the request with 1,000. A backup of a later format is still refused, with its version as the reason.

**Cost.** One more request to such a server.

**Test.** `TestRestoreAndListWorkWithThePageSizeOfRelease02`.
