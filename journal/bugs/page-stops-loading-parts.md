# The watch page stopped loading parts (open)

- **Symptom.** In two of nine measured runs, one page on the source requested no part after a segment's last, while its reloads continued. It stalled for 3 s, and for at least 1.2 s.
  Both had MPEG-TS input with a keyframe every second, a proxy, and faults over 5 s earlier. Stock hls.js beside it played on.
- **Cause.** Not found. Ten pages with hls.js's log, for a minute each without faults, did not repeat it. The page differs in `enableWorker: false`.
- **Mitigation.** After 1 s without progress, with listed media and no download, the page starts a new session. It has not been seen to act.
- **Test.** None.
