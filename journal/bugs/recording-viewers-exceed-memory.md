# Slow viewers of a recording exceeded the memory limit

- **Found by** independent tests of the system's limits and of the archive, and a review of the code, by models.
- **Symptom.** 1,500 slow viewers of a 48-hour playlist took a server to 2,358 MiB under a limit of 1 GiB, and 3,000 of one segment to 680 MiB under 512 MiB.
- **Cause.** Each request rendered its own copy of the playlist, a download held 190 KiB, and no limit counted either.
- **Fix.** [Both count toward a quarter of the heap](../response-memory.md), and a playlist is rendered once for all its viewers.
- **Cost.** A server with the least heap, 256 MiB, sends about 200 archived files at once.
- **Tests.** `TestSlowViewersOfALongRecordingStayWithinTheMemoryLimit`, `TestArchivedDownloadsAreBoundedAndOnlySlowOnesAreInterrupted`, `TestGeneratedContentIsSharedAndCountsWithItsRealSize`.
