# A rejected publisher event held up a channel's webhooks for a day

- **Showed:** in a review. The manual of 0.3.1 names two event types. If a receiver rejected `publisher.refused`, which anybody can cause with a wrong key, that channel's `broadcast.started` waited for `webhook.max_age`, and further refusals accumulated in etcd.
- **Cause:** every event was retried in the channel's order until it expired.
- **Fix:** while a channel's delivery fails, a later event supersedes a `publisher.*` event, except that a refusal supersedes only a refusal. They begin with format version 4. A setting that is off by default would have hidden them from new users.
- **Test:** `TestFailingPublisherEventDelaysNoBroadcastEvent`, `TestRefusalsDoNotAccumulateInAnOutage`, `TestPublisherEventsAreRetriedUntilTheyAreSuperseded`.
