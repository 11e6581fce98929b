# One lost datagram fails an SRT connection

**Found by** independent tests of ingest and of the design, by models.

**How it showed.** When the server's conclusion response was dropped, FFmpeg repeated its request 30 times without an answer, and exited.

**Cause.** gosrt 0.14 ignored a repeated conclusion of a caller that it had accepted.

**Fix.** gosrt 0.19 repeats the response. It also corrects the timing after SRT's timestamps wrap during silence, which was a lead that no test here reproduced.

**Test.** `TestRepeatedConclusionIsAnswered`.
