# A corrupt copy of a large spooled file is archived

**Found by** an independent test of the storage fixes, by a model, before their release.

**How it showed.** One of the two spooled copies of each 18 MB segment was damaged shortly before the archive returned. Four of six reached the archive damaged, their intact copies were deleted, and the recording's export failed. Release 0.4.0 lost none.

**Cause.** Above 16 MiB, one verification serves a minute of reads, for the sake of range requests. The upload relied on it, and the scrubber renews it every minute.

**Fix.** Every read from the first byte to the last verifies the bytes that it returns, and fails before the last ones. So the upload never completes, the copy counts as damaged, and the other holder uploads the file.

**Cost.** One more hash of what is uploaded. The failed upload sends that server's new files to the spool until its next probe, within a second.

**Test.** `TestReadOfAWholeCopyNoticesDamageSinceItsVerification`.
