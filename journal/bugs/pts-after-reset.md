# PTS went back after a reset inside a run of B-frames

- **Found by** an independent test of the clients, by a model.
- **Symptom.** The next broadcast's first picture preceded the last one by about 70 ms.
- **Cause.** The last segment ended one frame after its last DTS, although it held a frame whose B-frames never arrived.
- **Fix.** Their time counts in the duration.
- **Cost.** None.
- **Test.** `TestPTSIncreaseAfterAStreamEndsInsideARunOfBFrames`.
