# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed.
Entries describe the code at the time of writing. [The manual](../README.md#documentation) describes it today.

Each file in `bugs/` records one bug: who found it, its cause, its fix and its test. [Known issues](../README.md#known-issues) lists the open ones.

## Ingest

- [segmenter](segmenter.md): cutting streams into segments that can replace each other
- [input-repair](input-repair.md): repairing valid but unusual inputs
- [timeline-model](timeline-model.md): timestamps are authoritative; still screens
- [publish-sessions](publish-sessions.md): ordering publishers by epochs in the log
- [rtmp-framing](rtmp-framing.md): H.264 and AAC as encoders put them into RTMP
- [encrypted-srt](encrypted-srt.md): SRT without a secret in the stream ID
- [ingest-cpu](ingest-cpu.md): the CPU cost of RTMP, SRT and MPEG-TS
- [channel-isolation](channel-isolation.md): keeping one channel from hurting another
- [parts](parts.md): low latency; segments that are stored and listed while they grow
- [long-gop-parts](long-gop-parts.md): playlists keep their parts through long GOPs and reconnects
- [low-latency-runs](low-latency-runs.md): how the checker proves the promises for parts; their cost and faults at full counts
- [stream-admission](stream-admission.md): capacity, shed order and memory of streams
- [streams](streams.md): jobs that are fed parts, against one slice per GOP; where a part's time goes

## Storage and the servers' cost

- [object-store](object-store.md): files, memory, hedging and repair
- [copy-placement](copy-placement.md): two hosts and two zones as one invariant
- [copy-weights](copy-weights.md): weights by free space, and copysets
- [archive-transfers](archive-transfers.md): uploads that time out on silence, hedged to the spool
- [archive-marker](archive-marker.md): how a server knows that it has the cluster's archive
- [storage-budgets](storage-budgets.md): limits for hedges, retries and repair
- [repair-by-holder](repair-by-holder.md): which copies a change of view concerns
- [write-priority](write-priority.md): strict priority at disks and peers
- [data-plane](data-plane.md): where the CPU time of a stored byte goes
- [server-cost](server-cost.md): the roofline, and the targets of 0.4.0
- [server-cpu](server-cpu.md): CPU time per segment
- [cost-per-request](cost-per-request.md): CPU time per segment at peak counts, and why 0.7 was missed
- [tls-cost](tls-cost.md): the roofline with TLS, and why its target was missed
- [fix-cost](fix-cost.md): what the fixes of 0.3.1 cost
- [plumbing](plumbing.md): hand-written code against libraries
- [latency-tail](latency-tail.md): the tail of the listing latency

## Metadata and failover

- [commit-log](commit-log.md): the commit log and shard ownership
- [viewer-counts](viewer-counts.md): pages of viewer counts, and who samples the status
- [registry](registry.md): serving channels and tokens from memory
- [conditional-writes](conditional-writes.md): ordering admin writes by versions
- [first-tokens](first-tokens.md): the tokens of an empty cluster
- [oldest-peer](oldest-peer.md): which releases upgrade one server at a time
- [membership-silence](membership-silence.md): measuring silence in revisions instead of seconds
- [health-signal](health-signal.md): detecting slow and lossy servers
- [server-state](server-state.md): one state per server, the limit on slow ones, and failed links
- [heartbeats-and-failover](heartbeats-and-failover.md): linear heartbeats, the parts of a failover, and a lost zone
- [metadata-safe-start](metadata-safe-start.md): starting an etcd member whose disk may be old
- [metadata-dead-member](metadata-dead-member.md): restarts beside a dead member
- [metadata-integrity](metadata-integrity.md): detecting damaged metadata
- [failover-delay](failover-delay.md): the slowest source per fault, and lateness that closes no connection
- [failover](failover.md): what failed when everything ran under load
- [handover-deadlines](handover-deadlines.md): deadlines across a change of owner
- [short-segments](short-segments.md): gaps with short segments after a failure

## Scheduling and workers

- [scheduling](scheduling.md): matching jobs to preemptible workers
- [bundles-and-slices](bundles-and-slices.md): decoding once, and using slow cores
- [bounded-matching](bounded-matching.md): a limit on the scheduler's CPU time, since removed
- [cheap-matching](cheap-matching.md): matching without a limit; threads on saturated workers; where the workers' time goes
- [speed-changes](speed-changes.md): following a worker's speed by its progress
- [simulated-cpu](simulated-cpu.md): showing a saturated server in the simulator
- [storms](storms.md): where a gradual mass loss costs capacity, and a budget that looks ahead
- [overload-runs](overload-runs.md): storms, uneven pools and server faults at full counts, against release 0.3.1
- [uneven-pools](uneven-pools.md): letting slow and fast workers choose their segments
- [scheduling-results](scheduling-results.md): the scheduler's figures before bundles
- [shedding](shedding.md): the cut line
- [scenario-search](scenario-search.md): generated scenarios at peak counts, rules for a collapse, and faster restores
- [borrowed-capacity](borrowed-capacity.md): using all of the borrowed cores
- [small-pools](small-pools.md): pools with a few workers
- [scheduler-assignment](scheduler-assignment.md): one scheduler per server, and transfers by measured time
- [named-ladders](named-ladders.md): a ladder per window, audio without a worker, and costs by picture size
- [line-order](line-order.md): the cut line's key, and a saturated server
- [line-trend](line-trend.md): a trend measured by the controller alone, not kept
- [false-claims](false-claims.md): workers that overstate their speed or slots
- [worker-protocol](worker-protocol.md): the control stream and capabilities
- [guest-worker](guest-worker.md): yielding to the host's own work
- [burst-pauses](burst-pauses.md): why idle priority delays the host's bursts, and what brief pauses gain
- [ffmpeg-encoder](ffmpeg-encoder.md): renditions that can replace the source
- [bundled-encoding](bundled-encoding.md): the cost and quality of encoding slices
- [picture-verification](picture-verification.md): finding workers that return wrong pictures
- [votes-by-pool](votes-by-pool.md): counting votes by an identity that a worker cannot choose
- [server-supplies-audio](server-supplies-audio.md): taking only pictures from a worker
- [result-size-limit](result-size-limit.md): refusing results far above their bitrate
- [resident-encoder](resident-encoder.md): a resident process that forks for each job
- [encoder-effort](encoder-effort.md): effort by frame type and content
- [encoder-cycles](encoder-cycles.md): where a segment's cycles go, and what limits them
- [channels-per-core](channels-per-core.md): three versions on a clip that none was tuned on
- [slow-effort](slow-effort.md): idle capacity for the most watched channels
- [encoder-sandbox](encoder-sandbox.md): confining the encoder without privileges

## Playback

- [mp4-audio](mp4-audio.md): one audio track in an MP4 file, through every change of format
- [thumbnails](thumbnails.md): one more frame from an encode, in the memory of two servers
- [purge-delays](purge-delays.md): purges after a restore or a change of the retention
- [recording](recording.md): recordings, clips and evidence; the shard log decides, and uploads are repeatable
- [bans-in-the-log](bans-in-the-log.md): the history, the banned windows and the evidence as committed state
- [url-scheme](url-scheme.md): URLs with room for broadcasts, tokens, holders and parts
- [still-b-frames](still-b-frames.md): a still screen whose picture is a B-frame
- [fallback-idr](fallback-idr.md): a fallback from a source without IDR pictures
- [hls-gaps](hls-gaps.md): gaps and fallbacks in HLS
- [deadline](deadline.md): one deadline per segment
- [players](players.md): what real players did
- [viewer-delay](viewer-delay.md): the hold-back, the proxies' timeouts and the measured delays with parts
- [origin-throughput](origin-throughput.md): playlists per core
- [hot-channels](hot-channels.md): shared calls to the owner, and a hot channel's rank in the request queue
- [playback-audit](playback-audit.md): what grows with viewers on each playback route, and its bound
- [response-memory](response-memory.md): limits on what responses hold, and content that is generated once
- [edge-timeouts](edge-timeouts.md): wait limits, whole segments and routing by holder
- [edge-cache](edge-cache.md): an nginx edge that never goes backward
- [signed-media](signed-media.md): what was saved for members stays signed in a public channel
- [private-playback](private-playback.md): tokens in the path, and an edge that checks its hits

## Overload and operations

- [live-settings](live-settings.md): settings and certificates without a restart
- [metadata-at-scale](metadata-at-scale.md): loading mirrors, lists, and an audit of work that grows with stored data
- [pool-usage](pool-usage.md): stream health, the worker list and core-seconds
- [admission](admission.md): refusing broadcasts from measured load
- [overload](overload.md): saturated disks and links
- [time-budget](time-budget.md): where the time goes in the main job at full size
- [separate-machines](separate-machines.md): all bytes, and ten times the counts, on up to 144 servers
- [full-links](full-links.md): a busy server is not a slow one
- [link-steps](link-steps.md): small steps of shedding while few links are full
- [scaling](scaling.md): from the peak to ten times the peak
- [placement](placement.md): shards by load and weight, and how a server finds its weight
- [shard-splits](shard-splits.md): growing beyond the initial shard count
- [survivors](survivors.md): the loss of a server at the highest admitted load
- [essential-first](essential-first.md): one queue for the cores, and shedding by the servers' load
- [survivor-retries](survivor-retries.md): what multiplied the load of survivors without CPU time
- [certificates](certificates.md): SNI, expiry and name constraints
- [operator-views](operator-views.md): what the dashboard and `status` show

## Testing

- [checker](checker.md): checking the promises while a run proceeds
- [load-tool](load-tool.md): the load tool's processes, clocks and observers
- [virtual-time](virtual-time.md): whole servers in virtual time
- [independent-check](independent-check.md): a second check with its own clients and rules
- [flaky-tests](flaky-tests.md): tests that failed on a busy machine
- [real-time-suites](real-time-suites.md): the stages of CI with real processes, under stalls and a slow disk
- [restored-checks](restored-checks.md): the loosened checks, what replaced each, and what they found
- [weakened-promises](weakened-promises.md): which earlier promises are kept, and which are known issues
- [test-changes](test-changes.md): whether replaced tests are as strict

## Reviews and runs

- [specification-review](specification-review.md): the code against specifications and upstream source
- [design-review-core](design-review-core.md): the packages that hold the promises
- [design-review-edges](design-review-edges.md): commands, ingest, tools and tests
- [design-review-second-release](design-review-second-release.md): the changes after release 0.1.0
- [baseline](baseline.md): the first complete version, commit 5ad7c24
- [discarded-branch](discarded-branch.md): work after release 0.3.0 that was not merged, and what became of it
- [release-runs](release-runs.md): measurements of each release
- [speed-runs](speed-runs.md): the new scheduler on real servers and encoders, beside release 0.4.0
- [saturated-histories](saturated-histories.md): whether a saturated cluster loses or changes what it has listed
- [endurance](endurance.md): the servers' resources while channels and workers are replaced
- [runs-since-0.4.0](runs-since-0.4.0.md): the independent tests, leads and suites of the fixes since that release
- [regression-scripts](regression-scripts.md): the scripts of earlier bugs, rerun before release 0.5.0
