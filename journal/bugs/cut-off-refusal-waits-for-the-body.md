# A cut-off server's refusal of a stream waited for its body

- **Found by** the last checked history of release 0.5.0, by a model. Release 0.4.0 has it too.
- **Symptom.** A server that had a quorum, but could not reach its peers, answered a new chunked POST with 503 only after 3.9 s at 480 kbit/s, and after over 8 s at 120 kbit/s. The encoder lost that time.
- **Cause.** Before it answers over HTTP/1.1, `net/http` reads 256 KB of an unread body, to keep the connection.
- **Fix.** The refusal of a body without a length has `Connection: close`, like a stream's other answers.
- **Cost.** That client needs a new connection, which should go to another server anyway.
- **Test.** `TestCutOffServerRefusesAStreamWithoutReadingIt`.
