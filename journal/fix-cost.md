# What the fixes of 0.3.1 cost

Each bug's file has its own cost. This is their sum on the segment path; no fix was timed alone.

`sparecast bench scenarios/server-faults.yaml --duration 115s --payload-scale 0.01` ran alternately on both commits, each with its own load tool, on an otherwise idle VM (32 vCPU AMD EPYC).
That is 3,000 channels and 5,000 workers with timers as encoders, three servers without TLS, one crash and one pause.

| Three runs each | 0.3.0 (abf0b7b) | dc63883 |
| --- | --- | --- |
| Server CPU per segment, ms | 7.57, 7.33, 6.83 | 8.27, 7.81, 8.04 |
| Largest server memory, MB | 1,917, 1,899, 1,955 | 1,915, 1,922, 1,902 |
| Slowest source, ms | 1,223, 1,141, 1,150 | 964, 899, 829 |
| Longest append interval, ms | 5,603, 5,603, 5,504 | 5,851, 5,542, 5,434 |
| Wait of the vCPUs for the host, s | 15, 13, 4 | 74, 6, 119 |

No run had a violation, a stall or a missed entry. The median CPU time rose by 10%. The host was busier in two of the new runs, but the third is above all old ones too. Full-size payloads were not measured.
