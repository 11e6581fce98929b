# Runs on separate machines

## Questions

One machine of 32 cores carries the peak's counts with 1% of the bytes, and 200 channels with all of them. It cannot answer these:

1. Where does the time go in the main job at full size: 3,000 channels and 5,000 workers with all bytes, through the loss of 800 workers and of a server? It is tried with 1,000 channels first.
2. Do 30,000 channels and 50,000 workers keep the promises through the loss of 16% of the workers and then of one of three zones, and does a segment cost at most 1.2 times the peak's CPU time?
   The peak's counts run first on three such servers, as the baseline and to try the scripts.
