# Runs on the release code

Most figures were first measured while the code was still changing. These runs repeat the main ones on the product code of commit 1c1d3ce,
on AMD EPYC virtual machines, with timers in place of encoders.

| Run | Outcome |
| --- | --- |
| `steady.yaml --payload-scale 0.01`, one 32-core machine | No violation; 3,000 jobs/s; source p99 194 ms; 1,588 MB |
| `steady.yaml --scale 0.02`, real sizes, the same machine | No violation; 880 MB; 87 ms of CPU per segment with 5% of the viewers |
| `server-faults.yaml`, full counts; `zombies.yaml --scale 1.8`; `make audit` | No violation |
| Eight shedding scenarios, three seeds each | 22 of 24 passed at the first attempt |
| 105 random faults on five servers | No violation by 1,245 s of 1,260 s; the final report was not collected |
| `make test-players` | Two of eight cases failed, because Chromium's native player failed as it started |

## The two failed `zombies` runs

Seeds 2 and 3 had 57 and 193 late listings, and 3 and 13 gaps in 160p30. The servers logged no election, takeover or warning after their start.
One of the two load machines had lost 21% of its CPU time to its host, against at most 8% on the other 44 machines of the series. Both seeds passed on fresh machines, with one attempt each.
A starved load machine is the likely cause, but was not reproduced on purpose. `bench` counted both runs as valid, with timers at most 611 ms late, so its validity rule did not catch this. It now refuses a run with more than 10% steal.

## Not repeated

The runs of `docs/sizing.md`, the failover on separate machines, and the run with real workers that use the CPU.
