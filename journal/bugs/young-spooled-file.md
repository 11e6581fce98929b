# A young spooled file did not count as under-replicated

**Symptom.** During an outage of the archive, three disks were emptied in turn, each once the status showed no missing copy. The last index page was lost in 5 of 32 runs.

**Cause.** A holder left a file to its writer for 3 s, even if the other holder had failed meanwhile.

**Fix.** The writer states the servers among which it chose. The exemption holds only while those are the current ones.

**Test.** `TestSpoolCoversAnOutageOfTheArchiveAndTheLossOfDisks`.
