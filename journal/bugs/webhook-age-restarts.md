# `webhook.max_age` restarted with each controller

- **Found by** an independent test of the operator's tools, by a model, from the code.
- **Symptom.** With a new controller every 3 minutes, a refused event outlived its `max_age` of an hour, and kept blocking its channel's later events.
- **Cause.** The age was only in the controller's memory.
- **Fix.** While events wait, the controller stores checkpoints of revision and age, every thousandth of `max_age` and at most once a second. They are lower bounds, so no event is discarded early. The event's own time would be simpler, but a wrong wall clock would then discard events.
- **Cost.** A new key. Each change of controller still adds up to two of those intervals.
- **Test.** `TestMaxAgeContinuesAcrossControllers`.
