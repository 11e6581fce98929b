# A server with other cluster-wide settings joined silently

- **Showed:** with another `retention` or no origin secret on one server, behaviour depended on which server answered or owned the shard.
- **Cause:** only the settings that give stored data its meaning were compared.
- **Fix:** each server's report has its cluster-wide settings, with keyed digests for secrets. A difference is a problem in the status, a log line on every server, a metric and an alert.
  Refusing the server would have ruled out a change by rolling restart.
- **Test:** `TestDifferingSettingsAreReportedUntilTheRollingRestartEnds`.
