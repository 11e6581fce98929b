# A publisher lost its turn because two servers could not talk

- **Found by** an independent test of fault histories, by a model.
- **Symptom.** The connection that carried shard calls stalled for 3 s. A standby replaced the live stream, which got 410 and lost 5.9 s of frames. Once, `push` lost its broadcast while its saves took over 2 s; a later test repeated that with a slow link.
- **Cause.** The owner took 2 s without a report for the failure of the stream's server, although a stalled connection is replaced only after 3 s. Of a numbered publisher it knew only the saves.
- **Fix.** Missing reports end a stream's turn after 2 s only if its server is down or has restarted, which heartbeats in etcd show. Otherwise it has 6 s, and a standby keeps all its media. A server repeats that media has arrived until the owner has answered.
  A server reports a numbered segment that it has been receiving or saving for 0.5 s, unless its client is silent, or has refused with 503, in one call per owner. That keeps the turn for 3 s, up to 16 s after the last save.
  On a link of 500 kbit/s, that server's own reports came too late in one of three runs. So while a body takes over a second, `push` also sends a notice through another server.
- **Cost.** A standby waits up to 4 s longer for a server that reaches etcd but not the owner, and up to 10 s longer for a numbered publisher whose uploads are slow or fail. `push` on a narrow uplink makes up to two small requests more per segment.
- **Still open.** A server that is cut off from etcd too gives the others no sign that a crashed one would not give. The standby must be listed within 2.5 s of a crash, and the older frames cannot follow it. So the stream's unsaved end is lost, with an error.
- **Tests.** `TestUnreportedStreamKeepsItsTurnOnlyWhileItsServerRuns`, `TestNumberedPublisherKeepsItsTurnWhileTheClusterDelaysItsSave`, `TestOnlyLateUploadsAreReportedAndShareOneCall`, `TestNewMediaIsReportedUntilTheOwnerHasAnswered`, `TestSlowUploadIsAnnouncedThroughAnotherServer`, `TestNoticeOfAnUploadKeepsTheTurn`, `TestSessionScenarios`, and the expected failure `TestStreamKeepsItsUnsavedEndThroughAPartitionOfItsServer`.
