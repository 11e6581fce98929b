# The admin API ignored invalid input

- **Found by** an independent test of ingest and the API, by a model.
- **Symptom.** `search=100%` and `search=x;y` listed all channels. A PUT with the misspelled `must-exist=true` created the channel. `rotate-key` with a `stream_key` generated another key. A restore accepted `"channels": null`.
- **Cause.** `URL.Query` omits malformed parameters, and only the list checked parameter names. Routes without fields discarded their body. Backups were exempt from the check for `null`, for their empty lists; but 0.2 and 0.3.0 write `[]`, and a backup always has the admin token that requested it.
- **Fix.** The registry's routes validate their query, and all bodies pass through `decodeBody` without an exemption. `openapi.yaml` now also states the limit of a token's description.
- **Cost.** These requests get 400, which is an upgrade step. Reads other than the list still ignore unknown parameters, since clients add them to bypass caches. So do the routes for servers and recovery.
- **Test.** `TestResponses`.
