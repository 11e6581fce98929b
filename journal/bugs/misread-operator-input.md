# Operator input was misread, or accepted although it broke the service

**Found by** an independent test of the operator's tools, run by a model.

| Input | Result | Cause | Now |
| --- | --- | --- | --- |
| `--shards 064`, `--priority 010` | 52 and 8 | pflag reads a leading zero as octal | Refused, as in files |
| `write_rate: 800Mb` | 800 MB/s | The parser of sizes ignores case | Refused |
| `reconnect_window: 3s` | The broadcast ended between punctual segments | The minimum was 1 s | The minimum is 5 s |
| `frame_rate: .nan` | Accepted | NaN fails every comparison | Refused |

**Cost.** A server with such a value does not start until it is corrected.

**Tests.** `TestIntegerFlagsRefuseALeadingZero`, `TestInvalidFileIsRefused`.
