# A recording in progress had no playlist during an outage

**Found by** an independent test of recordings, by a model.

**Symptom.** With a second index page, every server answered 503 until the archive returned, also for clips of the spooled part.

**Cause.** A playlist needs all pages, and the earlier ones were only in the archive.

**Fix.** The owner keeps the pages of its unfinished recordings, reads the inherited ones after a takeover, and puts them into the spool when the archive fails. A successor that cannot read one asks the other servers; without that, the test failed once in six runs, when the shard moved as the outage began. If the owner crashes in those seconds, the playlist still waits for the archive.

**Cost.** Up to 100 kB of memory per recorded hour, and one read per page at a takeover.

**Test.** `TestRecordingWithPagesInTheArchivePlaysDuringAnOutage`.
