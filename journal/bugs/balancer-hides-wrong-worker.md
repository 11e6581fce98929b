# A worker behind a TCP load balancer was never checked

- **Found by** an independent test of workers and operations, by a model.
- **Symptom.** A load balancer that ignores `Sparecast-Server` sent a worker's session to one server and its transfers to another. After 75 s of black pictures the worker was not quarantined, and about 30% of the lowest rendition's segments had black frames.
  A healthy worker there was credited with 4% of its capacity, so renditions were shed, and one on trial was not admitted. Release 0.3.0 misses the checks too.
- **Cause.** Any server published a whole bundle, but only the server with the session starts checks, measures capacity and ends trials. A worker notices an ignored header only when it joins a named server.
- **Fix.** `dispatch/forward.go`. A server forwards the upload of an open, whole bundle or of a trial to the live server that the header names, by the peer route that slices use. Release 0.3.0 has that route. Its 403, 410 and 422 reach the worker.
- **Cost.** Such an upload crosses one more link. It is forwarded once it is complete, so on a slow link its lowest rendition waits for the others.
- **Limits.** The worker sets the header. Without it, uploads to a server that lacks the session are [checked there](worker-avoids-its-sessions-server.md), but credit the worker with no capacity.
- **Rejected,** by reasoning. Refusing the upload would stop workers that reach only the balancer. Reporting the published result to the session's server would need a new peer method for checks, capacity and trials.
- **Test.** `TestWrongWorkerWithMisroutedUploadsIsRemoved`, `TestWorkerWithMisroutedUploadsEndsItsTrialAndHasCapacity`.
