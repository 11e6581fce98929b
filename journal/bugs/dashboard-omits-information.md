# The dashboard omitted workers, economy settings, a column and a sign-in error

- **Found by** an independent test of the pages in Chromium, by a model.
- **Symptom.** Only ten workers could be reached, and their search was case-sensitive. A channel with economy settings had "Full ladder". At 1280 px the settings were cut off. A read token gave an empty page.
- **Cause.** The list ignored `next`; rows ignored the cut line; long keys could not wrap; only 401 ended the session.
- **Fix.** The workers have pages, and the API's search ignores case. A row compares its channel with the cut line; at the line's own rank it says so, since the status omits the tie-break. Keys wrap. A 403 is shown on the form.
- **Cost.** None.
- **Test.** `test/dashboard/operations.test.js` and `dashboard.test.js`.
