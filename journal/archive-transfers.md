# The archive's transfers

**Problem.** An upload had 3 s plus its size at 4 MiB/s, and each holder ran 16. On a shared link they timed out together and began again, so the spool never drained.

| Option | Outcome |
| --- | --- |
| A lower assumed rate, or fewer uploads | Not built. It only moves the number of servers and the link's rate at which the same happens. |
| Time out on silence, and nothing else | Not built. On a trickling link a direct upload holds the recorder for minutes, while its other files expire beside an empty spool. |
| Cancel a slow direct upload, and spool the file | Not built. Each cancellation wastes what the link has carried, and avoiding the next needs a timer. |
| **Time out on silence, and hedge to the spool** | Chosen. |

- **Progress** is a read of the body, or a packet that the peer has acknowledged. Reads alone are not enough: the simulated network reports no acknowledgements, and there, at 1 Mbit/s, uploads timed out while their last 256 KiB left the socket. After the last byte, the silence may last 1 s more per MiB, for the receiver's sync.
- **The hedge.** After 3 s the file also goes to the spool, and the upload continues from a private copy. While 16 MiB of such uploads are in progress, new files go to the spool first. So one slow request diverts nothing else.
- **One uploader.** A holder asks the writer and the likely holders whether they are uploading the file. It claims the file first, and the lower server ID wins a tie. Asking before claiming would let holders that start together both upload.
- **A test that counted PUTs** was intermittent, with up to 21 for 18 files. The first guess was that race. The cause was the simulated queue, which locks some connections out for 10 s. The test now counts bytes: at most 3% are sent twice, in 60 runs.
- **A window** has 4 large files or 16 small ones, read from the disk in chunks of 128 KiB.

Three real servers on one CPU, with the independent tests' scripts; one run each.

| Case | 0.4.0, as reported | Now |
| --- | --- | --- |
| 17 of 30 Mbit/s, after an outage of 40 s | The spool fills; 7 to 17 segments are lost | Empty within 60 s; none is lost |
| 36 of 100 Mbit/s, after 40 s of SlowDown | No upload completes; about 600 s of gaps | Empty within 40 s; no gap |
| One clip of 120 s over 40 Mbit/s | 70% to 90% of its requests get 503; still spooled after 70 s | None does; the spool is empty |

A viewer's download of an archived file still ends after 30 s plus its size at 64 KiB/s. That bounds what slow clients hold, and a range request resumes it.
