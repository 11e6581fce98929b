# In low latency, the watch page stalls at the start and omits the end (open)

- **Found by** an independent test of playback, by a model. Release 0.4.0 has both.
- **Start.** A viewer who waits on the page stalls for 0.9 to 1.2 s if the GOP is about 0.7 s (3 of 3 runs), and sometimes at 1.5 s (1 of 2). In one trace, the first segment lasted 1.4 s. hls.js fetched it whole, and then no part of the second segment until that was nearly complete.
- **End.** In every run, the page's buffer ended one part early, so the last 0.4 to 0.9 s were never shown. The playlist lists that part, and the recording has it. The cause is not traced; hls.js may load no part that arrives with the end tag.
- **No fix was tried.** For the start, the variants could wait until they list `PART-HOLD-BACK` of media. For the end, the tag could follow the last part by one reload.
