# A worker's empty uploads took the sources' buffers

- **Found by** a design review, by a model.
- **Symptom.** A worker that declared results of 32 MiB and sent no body made all servers refuse sources with 503, for up to 7.5 s.
- **Cause.** A result's declared size was allocated for a write before any byte arrived, and held for 8 s, with no total bound. Neither had the slices that a server forwards, nor those that wait for the rest of their job.
- **Fix.** Results share the mechanism of numbered segments, now `internal/storage/spool`, with limits of their own. Incomplete uploads reserve at most an eighth of the buffers. The others hold only the bytes that have arrived, on the heap, and a full spool evicts those older than 1 s. Held slices may take half of the buffers.
- **Cost.** One more copy for the results beyond the reservation. Under memory pressure, an upload that takes over 1 s is repeated.
- **Tried.** A total bound alone was rejected: one worker could fill it and stop all other workers' results.
- **Test.** `TestEmptyUploadsLeaveTheBuffersToSourcesAndOtherWorkers`, `TestSlicesThatWaitToBeForwardedAreBounded`, `TestHeldSlicesAreBounded`.
