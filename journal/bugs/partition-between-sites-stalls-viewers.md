# A partition between two sites stalls viewers (open)

- **Found by** the project's tests of zones, written by a model.
- **Symptom.** Two sites with two servers each lose their link, and both still reach the witness. If segments arrive between the cut and the verdicts, which take about 0.8 s, some viewers stall for up to 6 s. No promise is violated.
  With 30 aligned channels in virtual time, 20 of 29 runs had a stall. With the cut 0.1 s after the segments, none of 10 had one.
- **Cause.** Not traced. Each site accuses the other, and in one run the site that was then declared isolated claimed shards of the other just after that verdict.
- **Open.** No fix was tried. The guarantees cover one machine's failure.
- **Test.** `TestPartitionBetweenTwoSitesStallsNoViewer`, which repeats its run until a viewer stalls, is expected to fail.
