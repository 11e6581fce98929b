# A broadcast's last parts got 404 after 15 s

- **Found by** the load tool, in [a saturated run with short broadcasts](../endurance.md).
- **Symptom.** Seven `object_missing` among 340,668 objects: parts of five low-latency channels got 404, 19 to 23 s after their listing. The two parts of [the tenfold run](checker-settles-without-worker-events.md) got 404 after 20 s too.
- **Cause.** A part's URL names a position in a window, and the window was dropped 15 s after its broadcast's end. A segment's URL names its object, which stays. The test reproduces this. That run kept no history, so it is likely, but not proven, that those five broadcasts had ended.
- **Fix.** A window with parts stays for 31.5 s after the end.
- **Cost.** Its playlists, and the shard's floor, stay 16.5 s longer.
- **Test.** `TestLastPartsOfABroadcastAreReadableForAsLongAsOthers`.
