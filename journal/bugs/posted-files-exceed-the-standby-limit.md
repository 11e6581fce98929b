# Files that FFmpeg posted in succession were reordered and lost

- **Found by** an independent test of the core, by a model.
- **Symptom.** Of 24 files of 12 s, posted to one server without a fault, 5 to 8 were never listed, and the others changed their order.
- **Cause.** Beyond three standbys, the requests polled in no order, and got 503 after 5 s, which FFmpeg does not read.
- **Fix.** They wait in the order of their arrival. Over HTTP, the 5 s restart while the channel's earlier streams are being saved. Behind a live stream the refusal stays.
- **Cost.** Up to 256 connections wait for one channel on one server. Further ones get 503 at once.
- **Tests.** `TestFilesBeyondTheStandbyLimitWaitInOrder`.
