# Nearly full links collapsed a large cluster

- **Showed:** 48 servers with links 80% full shed all but the lowest rendition, listed late and never recovered.
- **Cause:** queues made probes late, and slow verdicts and lower weights passed the overload from server to server.
- **Fix:** a server that carries its share while all see queues [keeps its work](../full-links.md).
- **Test:** `TestClusterWithNearlyFullLinksRecoversFromItsStart`, in `make test-virtual`.
