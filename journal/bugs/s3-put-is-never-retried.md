# One error of S3 sends a server to the spool

**Found by** an independent check against specifications, by a model, in 0.4.0.

**How it showed.** By reading: contrary to its comment, a PUT was never repeated.

**Cause.** The library repeats only a seekable body.

**Fix.** The bucket repeats a PUT once after a broken connection or a temporary error, with a new reader. A seekable body would be shared with the former attempt's transport.

**Cost.** Twice the requests to a bucket that answers 5xx.

**Test.** `TestUploadIsRepeatedAfterAServerError`.
