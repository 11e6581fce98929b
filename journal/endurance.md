# The servers' resources under churn

`benchmarks/endurance/run.sh` runs a scenario on three servers with TLS, and prints each one's CPU time, memory, goroutines, descriptors and disk use every minute. The data was on tmpfs.

## A search for leaks

`churn.yaml` at `--scale 0.15`, with lifetimes of one minute, replaced about 6,000 channels and 10,000 workers in 14 minutes. The servers and the load tool shared three cores, which was too few.
**The run failed and is invalid:** 22,585 violations, and timers up to 4.6 s late. All were of lateness, except three of the shed order and [seven parts that got 404](bugs/last-parts-vanish-early.md).
Between minutes 5 and 13, no allocation site outside etcd's buffers grew by over 4 MB, and the live heap fell from 122 to 116 MB.
