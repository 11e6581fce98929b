# The spool's uploads congest a sufficient link for good

**Found by** an independent test of recordings and an independent check against specifications, by models, in 0.4.0.

**How it showed.** After 40 s without the archive, on a link with twice the needed rate, no upload completed. The spool filled, and recordings got gaps. One clip of 2 minutes did the same.

**Cause.** Each holder started 16 uploads, each with a timeout of 3 s plus its size at 4 MiB/s. They shared the link, timed out together and began again. Copies between servers had such a timeout too.

**Fix.** All of them time out only without progress, 4 to 16 run at once, and holders do not upload the same file at once. A slow direct upload continues while the spool takes the file ([design](../archive-transfers.md)).

**Cost.** A silent archive is reported after 10 s instead of 3 s, unless a probe or a read finds it first. A spooled file is read three times for S3, and costs up to four requests to other servers.

**Test.** `TestNarrowLinkCarriesEachFileOnce`, `TestSlowUploadIsHedgedAndCompletes`, `TestCopiesOutlastANarrowLink`.
