# A certificate renewal in progress kept a member from rejoining

- **Found by** an independent test of the operator's manual, by a model.
- **Symptom.** While the running leader's certificate files were moved away, a restarted member was not ready after 40 s.
- **Cause.** etcd reads the files at every handshake, although a change is documented to need a restart.
- **Fix.** It gets copies in memory, made at the start.
- **Test.** `TestMemberRejoinsAfterTheOthersTLSFilesWereMoved`.
