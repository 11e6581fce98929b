# An empty `--expires-in` created a permanent token

- **Found by** an independent test of the operator's manual, by a model.
- **Cause.** An empty value, as from an unset shell variable, looked like an omitted flag.
- **Fix.** It is refused.
- **Test.** `TestEmptyExpiryCreatesNoPermanentToken`.
