# The watch page stopped loading parts

- **Showed:** in two of nine measured runs, the page requested no part after a segment's last, and stalled for 3 s and at least 1.2 s. Stock hls.js played on.
  With random delays of up to 0.5 s for each response, eight pages stopped four times in 100 s.
- **Cause:** the page set `backBufferLength`, so hls.js removed played media from the 30th second on. A removal between two parts of one series makes it forget that the segment's earlier parts are loaded.
  If the buffer then ends a microsecond before the segment, hls.js selects that segment again, finds it buffered, and loads nothing. The first guess, `enableWorker: false`, was wrong.
- **Fix:** a live session leaves eviction to the browser, as stock hls.js does. Eight pages with the same delays did not stop in 200 s. A site that sets `backBufferLength` has the same risk.
- **Test:** `parts-delays` in `test/players/lowlatency.test.js`.
