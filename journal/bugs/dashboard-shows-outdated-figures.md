# The dashboard showed outdated figures as current

- **Found by** an independent test of the pages in Chromium, by a model.
- **Symptom.** Without a server or a quorum, five panels were not dimmed. After 30 s without a quorum, the chart showed steady capacity.
- **Cause.** The style for outdated figures omitted those panels. The history stored the controller's last figures as new samples.
- **Fix.** All are dimmed. The history skips outdated figures, and the chart's line is interrupted there.
- **Cost.** The first sample after a hole counts the segments of the whole hole.
- **Test.** `TestHistoryOmitsOutdatedFigures`, and two cases of `test/dashboard/dashboard.test.js`.
