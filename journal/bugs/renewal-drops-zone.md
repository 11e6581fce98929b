# A certificate's renewal dropped the server's zone

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A machine that was later replaced from the renewed directory had no zone. The loss of its real zone made 8 of 40 acknowledged segments unreadable.
- **Cause.** The renewal moves the server's directory away, which held the only record of `--zone`.
- **Fix.** `init` records each `--zone` in `NAME.zone`, and `init --add` applies it. A directory from 0.3.0 has no such record, and neither have an operator's edits, so the procedure puts the old `sparecast.yaml` back.
- **Test.** `TestRenewedServerKeepsItsZone`.
