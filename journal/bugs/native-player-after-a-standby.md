# Chromium's native player fails after a standby's takeover

- **Showed:** about 12 s after the takeover, in both latency modes: 6 of 17 viewers after the publisher's kill, one of one after a drain, and none of 8 without a takeover. hls.js, Shaka and the watch page played on.
- **Cause:** unknown. It may be the same as [after a broadcaster's stall](chromium-skips-backlog.md).
- **Open,** without a test.
