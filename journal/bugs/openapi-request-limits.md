# `openapi.yaml` allowed values that the servers refuse

**Found by** an independent reading of the admin API, by a model, and then reproduced on three servers.

**How it showed.** A `stream_key` that starts with `.`, and a count above 10^9 in `PUT /v1/viewers`, matched the schema and got 400.

**Cause.** The tests compared only routes and responses with the document.

**Fix.** The document has the servers' pattern and maximum. There is no cost.

**Test.** `TestOpenAPIStatesTheValidatedLimits`.
