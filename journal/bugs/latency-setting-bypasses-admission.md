# `settings set latency_mode=low` bypassed admission

- **Found by** an independent test at the limits, by a model.
- **Symptom.** After that command, a burst of starts was admitted up to five times the limit.
- **Cause.** Admission reserved the cost of the configuration's `latency_mode`, not that of the setting in effect.
- **Fix.** It reads the setting.
- **Cost.** None.
- **Test.** `TestAdmissionFollowsTheLatencySetting`.
