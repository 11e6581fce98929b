# The events of one run named different broadcasts

- **Symptom.** After a reconnect, `broadcast.ended` named another broadcast than `broadcast.started`, so a site could not pair them.
- **Cause.** Each event named the newest broadcast, and a reconnect causes no event.
- **Fix.** The channel stores the name that it announced.
- **Test.** `TestEventsNameOneBroadcastThroughAReconnect`.
