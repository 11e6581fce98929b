# The workers' port served video and metrics despite an origin secret

- **Showed:** `listen.viewer` answered 403, while `listen.http`, which every lender and HTTP publisher reaches, answered 200. `init --add` also left out the secret's file.
- **Cause:** `listen.http` checked the secret only if a load balancer had marked the request as public. `init` copied only the files that it had generated.
- **Fix:** the routes themselves require the secret or an admin token (`server/access.go`). The load tool sends its admin token. `GET /v1/status` sets a signed cookie for the dashboard's Watch link;
  a cookie with the token itself would reach every port of the host. `init` generates `origin.secret`, and copies every file that the template names.
- **Tests:** `TestOriginSecretGuardsTheWorkersPort`, `TestPlaybackCookieExpiresAndBelongsToOneCluster`, `TestEveryServerGetsTheOriginSecret`.
