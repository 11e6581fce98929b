# The manual's samples failed in ordinary use

**Found by** a trial as a new user, by a model.

| Sample | Symptom | Fix |
| --- | --- | --- |
| `is_authentic` | It rejected every event with the bytes of `webhook.secret`, which end with a newline. | It strips the secret, as the servers do. |
| A site's API calls | A second run got 428, because the first had deleted its channel. | The creation sends `If-None-Match: *`. |
| FFmpeg's `-g 120` | At 30 fps that is a keyframe every 4 s, where the page asks for 2 s. | `-force_key_frames`, which counts seconds. |
| A rolling restart | It moved on at `/readyz`, while the guarantees also need `under_replicated` 0. | The step names both. |

**Tests.** `TestDocumentedReceiverTakesTheBytesOfASecretFile`, and `TestDocumentedExamplesRun`, which now runs the first sample twice. The last two rows have none.
