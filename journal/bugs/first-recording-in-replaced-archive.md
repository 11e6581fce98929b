# The first recording goes to a replaced archive

**Found by** an independent test of the operator's tools, by a model, from the code. Unit tests reproduced it.

**How it showed.** With an empty catalog, a server that starts with another `archive.url` moves the cluster's marker there. The first files of a recording that began in the next 10 s on another server, or just before the move's commit, went to the former location, where nobody reads.

**Cause.** A running server compared its marker with the record only every 10 s, and the move was not conditional on the catalog's staying empty.

**Fix.** Between an item's creation and its first file, its server writes `v1/bucket-use` and then reads the record. The move is conditional on that key's revision from before it found the catalog empty. So either the move fails, or the writer sees it and spools.

**Cost.** One commit and one read before an item's first file, shared by the items that start together on a server.

**Tests.** `TestFirstRecordingAvoidsTheArchiveThatWasJustReplaced`, `TestRecordingThatStartsDuringAChangeOfTheURLKeepsItsArchive`.
