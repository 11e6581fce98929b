# A bandwidth test went public

- **Showed:** `KEY?bandwidthtest=true`, a private test on Twitch, started a broadcast, fired the webhook and replaced a live publisher.
- **Cause:** the query was cut off and ignored.
- **Fix:** the stream is authenticated and discarded without a session. An invalid value is refused.
- **Tests:** `TestBandwidthTestIsAuthenticatedAndChangesNothing`, `TestBandwidthTestLeavesLivePublisherConnected`, `TestBandwidthTestOverHTTPIsNeverPublished`.
