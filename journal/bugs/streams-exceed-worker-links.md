# Streams exceed their workers' links

- **Found by** an independent test of workers, by a model, in `sim`.
- **Symptom.** If the workers' links carry 83% of the sources, no segment of 160p30 is complete. Standard latency publishes 46%.
- **Cause.** A stream's load counts cores and memory, but not bytes. All parts queue on the link, so all are late, and the late streams lower the speed of idle cores.
- **Open.** A limit on each worker's source bitrate that falls and grows like a congestion window reached only 11%. It also took overloaded cores for slow links, and lowered a mixed pool's `capacity_share` from 0.78 to 0.70. A worker would have to report when each part arrived.
- **Expected failure.** `TestStreamsFitTheLinksOfTheirWorkers`.
