# SIGHUP killed a server without a log line

- **Showed:** `kill -HUP`, the usual request to reload, ended a server like a crash. A closed terminal ended a worker without returning its jobs.
- **Cause:** the signal had its default action.
- **Fix:** a server reloads `tls.public_certificate`, logs the result and keeps running. Every other command stops as on SIGTERM, unless `nohup` has disabled the signal.
- **Tests:** `TestSIGHUPReloadsAServerAndStopsAWorker`, `TestDevStopsItsChildrenOnSIGHUP`.
