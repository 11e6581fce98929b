# The input's status hid a slow publisher and a long GOP

- **Symptom.** `channel get` showed "30 fps" and no warning for a publisher at 0.6 of real time, and a keyframe interval of 4.5 s for one of 8.33 s.
- **Cause.** The frame rate came from timestamps alone. The first segment reported its unfinished GOP as the interval, and the registry kept that for a minute. For numbered segments, no interval exceeded one segment.
- **Fix.** Each server compares the media that it saves with real time, and reports two slow intervals in a row. An interval is marked as a minimum until a whole GOP has been seen, and its measurement is stored at once. Numbered segments are followed across requests.
- **Test.** `TestSlowArrivalIsReportedWhileItLasts`, `TestKeyframeIntervalOf250FramesIsReportedByEveryProtocol`, `TestMeasuredKeyframeIntervalReplacesItsMinimumAtOnce`.
