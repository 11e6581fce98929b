# One invalid name made `PUT /v1/viewers` refuse all counts

**Found by** an independent reading of the admin API, by a model, and then reproduced on three servers.

**How it showed.** `{"viewers": {"a": 5, "No Such!": 1}}` got 400, although names without a channel are documented to be returned in `unknown`.

**Cause.** The counts were validated as whole channel settings, which include the name.

**Fix.** Invalid names are returned in `unknown`, and never enter a transaction. An invalid count still refuses the request. There is no cost.

**Test.** The request with `"No name!"` in the admin package's `TestResponses`.
