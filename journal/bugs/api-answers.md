# Single answers differed from the API's documents

**Found by** an independent test of delivery and the admin API, run by a model.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| The field `DISABLED` was accepted | `encoding/json` matches names in any case | A body's top-level names must be in lower case | `TestResponses` |
| A blocking reload that a deletion ended did not get 410 | The channel was looked up again only after a successful wait | It is looked up after every wait | `TestBlockingReloadOfADeletedChannelIsGone` |
| A header of 20,000 bytes was accepted | `net/http` allows 4 KiB above its limit | The server counts the header itself | `TestHeaderLimitIsExact` |

**Cost.** A second pass over each JSON body.
