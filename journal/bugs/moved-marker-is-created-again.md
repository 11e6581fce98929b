# A moved marker was created again, so segments stayed at the former location

- **Found by** an independent test of the operator's tools, by a model. Release 0.4.0 has no marker.
- **Symptom.** An operator moved the archive's marker, then its files, and then changed `archive.url`. Three of a live recording's five segments existed only at the former location, and nothing reported that.
- **Cause.** A location with most of the newest items got the marker, even if one was recorded already. During a move, that is the former location.
- **Fix.** Files identify the archive only while no marker is recorded. Until the change of `archive.url`, new files go to the spool.
- **Cost.** An operator who has deleted the marker by mistake must create the file that the status names. With S3, servers notice the move only after up to 10 s, so the manual says to wait that long.
- **Test.** `TestMovedMarkerIsNotCreatedAgainBesideTheFiles`.
