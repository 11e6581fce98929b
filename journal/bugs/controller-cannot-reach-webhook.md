# A controller without a route to the receiver stopped all webhooks

- **Found by** an independent test of fault histories, by a model. Release 0.3.0 has it too.
- **Symptom.** Only the controller's connections to the receiver were dropped. No event was delivered, and each was discarded after `webhook.max_age`.
- **Cause.** Only the controller posted.
- **Fix.** The controller posts each retry of an event through the next server, and new events through the one that succeeded last. It still decides the order and the retries.
- **Tried.** Moving on only without a response. An independent test of that, by a model, showed that the controller then stayed with a server whose proxy answered 502. Moving all events on after any failure let one rejected event delay the others.
- **Cost.** The first event waits about 11 s for each server without a route. A server of release 0.3.0 does not relay, and costs one retry.
- **Test.** `TestControllerWithoutARouteToTheReceiverPostsThroughAPeer`.
