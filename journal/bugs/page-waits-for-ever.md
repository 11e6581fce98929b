# The watch page waited for a seek or an end that never came

| How it showed | Cause | Fix |
| --- | --- | --- |
| One join in 16 showed "Buffering" for 26 s; found by an independent test, by a model. | With B-frames, a segment's first picture is after its start. hls.js crosses that hole only while playing, and the page plays only after its seek. | The page moves the seek to the buffer's start. |
| A standby's takeover froze the page in two of three runs. | hls.js loads no parts that are listed together with the end tag, so the element never ended. | A session ends once its last segment's buffer is empty and nothing loads. |

**Tests.** `parts-joins`, which failed before, and `parts-standby` in `test/players/lowlatency.test.js`.
