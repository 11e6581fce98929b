# A cluster of one server saved nothing, and did not say why

- **Found by** the developers, in a trial of `sparecast dev --servers 1`.
- **Symptom.** The demo channel stayed offline. Neither the command's output nor `status` named a cause.
- **Cause.** A segment needs two servers. The status reported only servers that are registered and down.
- **Fix.** The status has the critical problem "Only one server", and `dev` refuses one server with demo channels.
- **Tests.** `TestDiagnoseNamesEachProblem`, `TestDevRefusesDemoChannelsOnOneServer`.
