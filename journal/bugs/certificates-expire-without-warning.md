# All certificates expired together, without a warning

- **Showed:** a day before the expiry, neither the status, the metrics nor the log mentioned it. The authority had no renewal at all, and no name constraints.
- **Cause:** one `init` gave all servers the same expiry, and nothing read it in advance.
- **Fix:** a problem, a metric, two alerts and a log line for each of the three certificates (`server/expiry.go`). Expiries are spread over 20 days. [`init --add` extends the authority](../certificates.md).
- **Tests:** `TestExpiringCertificatesAreReported`, `TestRenewalExtendsAnAuthorityThatWouldExpireFirst`, `TestAuthorityIsValidOnlyForTheClustersHosts`.
