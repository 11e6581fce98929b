# An MP4 file showed gray pictures before a recovery, and Chromium stopped after a loss

**Found by** an independent test of media, by a model, and by playing the ingest tests' inputs as MP4 files in Chromium.

**Symptom.** A file that began at a recovery point showed a gray picture first, and with intra refresh up to 2 s of partly gray ones. After lost frames in an open GOP, Chromium ended playback at the next recovery point.
By reading, evidence that is too large for memory had truncated slices if it began at a recovery point.

**Cause.** The generated IDR picture and the pictures before the recovery were presented. Only the file's start got such a picture. The writer of large files took a frame with rewritten headers for a generated one, and its test began at a frame without an SPS, for which nothing is rewritten.

**Fix.** The edit list hides those pictures, and the first correct one fills their time, so the sound and the duration stay whole. A recovery point after a gap in `frame_num` gets [generated references](mp4-after-lost-frames.md) too. The writer of large files joins the rewritten headers with the rest of their slices.

**Cost.** With intra refresh, the file starts with a still picture for one refresh period.

**Test.** `TestFileThatStartsAtARecoveryPointShowsOnlyCorrectPictures`, `TestDecodingRestartsAfterALoss`, `TestWriteGivesTheFileOfJoin`.
