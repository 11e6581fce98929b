# The watch page named wrong causes and qualities

Found by an independent test of the pages, by a model. The tests are the cases `slow-link` and `paused-at-end` of `test/players/watch.test.js`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A viewer on a slow link read "Waiting for the broadcaster". | The page inferred the absence from the age of its newest playlist, which a slow link also delays. | The viewer must have played all that is listed, and a request that was sent after the segment was overdue must lack it. During a stall the page sends one each second. |
| The label named a new quality up to 4 s early. | hls.js reports the fragment that it has buffered for the position, which need not be the one on screen. | The name follows the decoded picture's size. The fragment only decides between variants of one size. |
| A paused viewer stayed "behind live" after the end. | The target position advanced with the clock. | The page says that the broadcast has ended, and offers "Go live" only once the next one is live. |
