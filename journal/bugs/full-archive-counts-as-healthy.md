# A full archive counted as healthy most of the time

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** With room for no segment, `sparecast_archive_failing` was 1 in 28 and in 81 of 108 samples, so its alert never fired.
- **Cause.** A probe of five bytes cleared the failure.
- **Fix.** A failed upload stays in the status until one of half its size succeeds, or its file has left the spool. The probe still decides when uploads are tried again.
- **Rejected.** A probe of the failed size, each second, would compete with the spool on a narrow link.
- **Cost.** One query of the spool per second during an outage.
- **Test.** `TestArchiveWithRoomOnlyForSmallFilesStaysInTheStatus`.
