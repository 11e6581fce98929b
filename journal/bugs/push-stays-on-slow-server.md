# `push` stayed on a server with a slow link

- **Found by** an independent test of publishers under faults, by a model.
- **Symptom.** One server's link fell to 1.5 Mbit/s. A broadcast of 6 Mbit/s fell behind by over 8 s, beside two healthy servers.
- **Cause.** Any progress prevented a second attempt, because that would only slow a narrow uplink.
- **Fix.** `publisher/trial.go`. An upload that is slower than real time after 2 s gets a parallel one. That is canceled after 2 to 3 s unless it was twice as fast.
- **Rejected.** A slow server could refuse such uploads, but FFmpeg's muxers do not retry.
- **Cost.** One trial in 30 s takes up to 5% of an uplink that is already too narrow.
- **Tests.** `TestServerWithASlowLinkIsLeft`, `TestNarrowUplinkIsRarelyShared`.
