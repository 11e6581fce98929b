# Work after 0.3.0 that was not merged

These notes describe **unmerged code**. It mixed speed work and features with bug fixes, and CI refused it when [virtual time stopped](bugs/virtual-time-stops.md).
Its bug fixes were taken over one by one, each with a `bug-` entry. The other changes, the commits named here and all figures do not describe the product.
Each section holds what that work added to the journal entry of the same name.

## borrowed-capacity

### The overhead of an attempt

Half a ladder takes about 3.2 core-seconds.

| Change | Gain | Kept |
| --- | --- | --- |
| No OpenBLAS threads, which Debian's FFmpeg loads if that library is installed, and which spin at each start | 0.07 to 0.2 s | Yes |
| One Go processor in the worker | Its share from 1.8 to 1.0% on three cores, but only from 2.1 to 1.7% on eight | Yes |
| Preloading the 25 libraries that define most symbols | 0.045 s | No: 3,000 symbols then come from another library |
| Huge pages for the heap; none at all; no `mmap` | Within 1% on 12 VMs | No |
| Synthetic: a process per thread, which never sleeps | Idle stayed at 2.8% | Yes, for the next row |
| Synthetic: idle priority only for the computing thread | Idle 1.0%; the scheduler changed at the same time | Yes |

Linking (0.1 s) and the kernel (0.15 s) remain, and limit a saturated pool to about 0.91 of a long-running FFmpeg. A resident FFmpeg would need padding frames to flush x264, and was not built.

The calibration took two minutes, so it ran only around a whole search. The standalone encoders now stay suspended, and run for 4 s each around every trial. They no longer pay for their start, which makes the comparison stricter.

### The runs on 08c15cb

About 1,400 vCPUs ran tests at the time. 96 cores carried 53 standalone channels, against 65 an hour before, and the VMs' own and stolen time was 5% instead of 2%.

| Run | Results |
| --- | --- |
| Full effort, 96 cores | 43, 44 channels: 1.44, 1.46 times the reference; 0.806, 0.822 of our own settings. The third search was lost with its machines. |
| The same on 2462432, quieter VMs | 59 channels twice: 0.910 with 98.98% on time, which fails, and 0.891 with 99.2% |
| Economy, 48 cores | 36, 35 channels: 2.06, 2.11 times; 0.858, 0.875. The third search was lost too. |
| Synthetic, 24 cores | 0.978, 0.999, 0.978 |
| Synthetic, 96 cores with losses | **Invalid:** 0.78 and 20 violations. The three servers' one disk of 32 GiB was full after 97 s. |
| Synthetic, 256 cores | **Invalid:** 0.25 and 43 violations, from about 54 s. The same disk would have been full by then; the logs were lost. |
| Synthetic with losses, earlier code | 64 cores, 148 s: 0.934. 48 cores, 88 s, before the changes to the encoder and the cut line: 0.883 |
| FFmpeg, 96 cores with losses | 0.763, 0.768, 0.793, with 2, 5, 5 of about 1,380 segments of 160p30 missed. On 2462432: 0.817, and none |
| Throttled, keyframes every 2 s; 4 s | 80, 77, 73%; 40, 0, 53%, at 3.1 standalone channels. At 4.5, on earlier code: 100%; 83% |

- **Full effort is worse than on b4dbf38.** A half ladder took about 4 s, and 2 to 5% went to discarded attempts and repeated decoding, against 0.1% an hour before. The slower VMs may explain that; the commits in between were not ruled out.
- **The trials with losses are longer than before**, 148 s instead of 68 s, so the transients weigh less. Simulated, the synthetic one has 0.90 in 88 s. With FFmpeg, 17% of the hosts get busy instead of 25%, which would leave about as many cores as 160p30 alone needs.
- **The throttled run with 0%** left 36% of the cores idle while it missed 160p30. It was not traced, and is unexplained.

## bundles-and-slices

Most of that was recovered elsewhere.

### Cores too slow for half a ladder

FFmpeg on 16 workers of 0.4 cores with two channels had 40% of 720p60 on time with keyframes every 2 s, and 3% with 4 s. On faster VMs, and without the spinning of
OpenBLAS (borrowed capacity), the same scheduler had 97% and 27%: the pool is near its limit, and the VM's speed decides. A trace of every attempt showed why the rest failed.

- **The controller saw no waste.** Efficiency left out each attempt of a segment that had been hedged, which was all of them, so it read 1.00 instead of 0.55 and nothing switched to economy settings.
  An attempt is now classified when it starts. With FFmpeg's start counted as progress, that gave 77% with 4 s.
- **The slice farthest from its keyframe went last**, although it takes longest.
- **A rendition that was left out of a bundle ran alone later**, with its own decode and ahead of fresh segments.

The simulator was given FFmpeg's measured costs, economy settings and 7% of noise. Means of 12 to 40 seeds, as `capacity_share`, for the pool above and one ten times as large:

| Change, from the state before it | 2 s | 4 s | 4 s, 160 workers |
| --- | --- | --- | --- |
| The right efficiency | 0.85 | 0.51 | 0.69 |
| The end of a run first | 0.92 | 0.63 | 0.67 |
| No second decode while few slots are free | 0.90 | 0.68 | 0.75 |
| A margin of three standard deviations, where efficiency is under 0.85 | 0.97 | 0.75 | 0.89 |

The margin in all pools cost 48 cores at a load of 0.93 up to a point. Without gain, and not kept: less reserve for the lowest rendition (0.68 for 2 s), no charge for delay under a backlog,
a plan that counts the efficiency, a later limit for urgent jobs, charging long attempts to the capacity, and ignoring one late attempt of a host whose others are on pace.
The plan's charge for a late segment's repeated decoding no longer changed any scenario, and was removed. Its exception for an overloaded lowest rendition stays: 8% of it is missed at a load of 1.08, and 27% without.
Frames before a slice that nothing refers to were already left out. Skipping the loop filter for 160p30 alone saved 9% of its CPU time and lost 0.3 dB.

**The lowest rendition on 96 cores** that lose two thirds and then slow down, simulated: 0.84% missed. A host that reported its slowness lost half of its slots as if it had lied (0.37% without that).
The plan ignored the segments yet to come (0.38% with 1.5 times the lowest rendition's work, and 1.5 points more misses above it). Both: 0.31%.

**One small channel** missed deadlines beside idle workers, because a slice's start was priced like that of 1080p: as much as that whole ladder. With four modelled encoders, 126 to 705 of 2,340 jobs were late,
and 0 to 7 with a price that follows the picture size. Repricing the workers' speeds and a better noise estimate added nothing.
Those workers gain nothing from economy settings, and the first bundle that counted on them lost its lowest rendition in five runs of five. The first ones are now sized as at full effort:
one run of three, at a cost of under a point in the first minute of a mass loss.

| Order | Earliest deadline first, on the fastest available worker. With under 2 s left, or once the channel's next segment has arrived, the lowest rendition runs alone and first, and then preempts if it must. |
| Reserve | After a wait of 250 ms, a first attempt leaves only the largest of 18%, four times the noise of encode times, and ten times the share of retries. |

| Learning | The costs of decoding, of a slice and of each rendition; each channel's content; each worker's speed and transfer times. While a quarter of the slots are free, they take any job that might finish, and once a second one that looks infeasible. |
| Transfers | The next bundle is assigned 1.5 fetch times and 100 ms before a slot is free. |

- Capacity comes from valid results, from a worker's first ended attempt on. While jobs wait, a worker is credited with at most about 1.05 times what it delivers.

## checker

### Refused results that were listed

A collapsed run at ten times the peak had 378 `object_wrong`: a listed result whose only known uploads were answered with 202 or 410.

My first guess was a former owner's refusal. 19 runs in virtual time with up to six faults at once had no such case, nor had four real runs on starved servers.

The checker was wrong. A worker whose session ends sends its slice again, and rightly gets 410 once the job is complete. The 201 went to another worker, whose events pass
through the coordinator, and the checker judged 30 s after the segment's first event, whether they had come or not. With that exchange slowed from 0.25 s to 25 s, a healthy
cluster of 1,000 channels gave 951 such violations and no other. The rule now waits for the end of the run, and the same experiment gave none, though on newer servers.
The collapsed run's history is gone, so it is an inference that its saturated load machines delayed the exchange that long.

## flaky-tests

### Twenty runs of release 0.3.0

`make test` ran 20 times in a row on 2 cores of a machine with a load average of 10 to 77, each time on the latest commit, from abf0b7b to 655b211. A run took 375 to 438 s. Six failed:

| Runs | Test | Cause | Change |
| --- | --- | --- | --- |
| 1 | `TestNoResponseIsOlderThanAnEarlierOne` | Another socket took nginx's port after the probe. | The port stays bound. |
| 5 to 8 | `TestLogOfVersion1YieldsTheSamePlaylists` | Not flaky: an intended change of `BANDWIDTH`. | The expected value |
| 20 | `TestWorkerBehindForwardProxy` | HAProxy had every server down for half a second, as above. | None |

`TestJobsOfOneSegmentShareOneFetchAndEncode` failed 4 of 30 runs by itself. A plan without any supply deferred all but the lowest rendition, so the first worker to return decoded twice.
Such a plan now defers nothing, and 200 runs passed. On five VMs with 2 vCPUs, one run each passed at 08c15cb.

## guest-worker

### Bursts on all cores

A small C program started eight `xz` processes beside eight FFmpeg processes on an 8 vCPU VM (Linux 7.3), alternating the variants 24 to 69 times. The job alone took 0.2 to 0.3 s.

| The encoders | Change of the job's time, per VM |
| --- | --- |
| `SCHED_IDLE` in a session of the lowest weight | +8, +11, +12, +17, +22% |
| The same, each pinned to a CPU; only seven of them | +7, +10%; +6, +9% |
| In a cgroup with `cpu.idle` | +8% |
| With a time slice of 0.1, 10 and 100 ms | +11, +11, +8% |
| `SCHED_BATCH` at nice 19 instead | +43 to +82% |
| Stopped while others have eight runnable threads, polled every 2, 5 and 10 ms | +2, 0%; +2, +3%; +2, +3% |

The job's CPU time grew by only 1 to 3%, so it waited: about 30 ms per burst. Our reading is that a CPU which runs an idle task does not pull work as a really idle one does.
No scheduling attribute helps, so the worker polls `/proc/loadavg` every 10 ms and sends SIGSTOP. It does so only when the encoders would get no time anyway, so no capacity is lost.
The count is machine-wide, so a worker with an affinity or a quota does not use it.

### A session without `setsid`

The worker cannot leave its session: Ctrl-C and a supervisor's signal to its process group would miss it. Executing itself again in a new session would make SIGSTOP pause the wrong process.
A session per FFmpeg would add up their weights, and unprivileged processes may lower only ten sessions a second.
So one helper leads a session and starts the encoders with `CLONE_PARENT`: they inherit its session, and remain the worker's children. Heartbeats keep their normal weight.

### Threads that only look runnable

Beside four busy loops on 8 vCPUs, workers lent three slots instead of four, for good. The count of runnable threads was too high, probably from sleeping threads that the kernel dequeues late.
That count matters only where idle priority does not reach the whole machine. With the helper's session it does in the root cgroup, and under the shipped systemd slice, so the worker now checks for those.

On 08c15cb, with the VMs' machines busy, bursts on all cores took +4.2, +2.5 and +0.2% (± 2), and +0.7% ± 1.0 on quieter ones. Bursts on half of the cores, which suspend nothing,
took +22, +8 and +15% (± 1 to 3), against +1.1% on b4dbf38. Whether the machines or the code cause that was not separated. A lower threshold for the suspension is the next thing to try; it would cost capacity.

## health-signal

In the first 110 faults at peak, everything but the link of 20 Mbit/s stayed within 2.8 s. The etcd stall did not recur in ten one-way partitions.

and it kept the server because other responses still trickled in.

### Resetting the viewers

The inference was right. The clients' histories showed that the sources had been acknowledged within 1.3 to 2.5 s, and only their listing was seen later.
A slow server now closes its viewers' connections with `SO_LINGER` 0, so the kernel drops what they have yet to send. Four faults per build, on the same machines, one run each:

| Link of 20 Mbit/s | Slowest source of each fault, s | Appends at most, s | 720p60 entries missed at most |
| --- | --- | --- | --- |
| Refusing viewers | 2.7, 3.3, 2.4, 3.7 | 7.7 | 46 |
| Resetting them | 1.9, 1.6, 1.5, 1.8 | 5.9 | 3 |

That run's faults were declared about a second late, so one source of 2.2 s in the first fault was counted before it.
The first version reset every connection that had ever carried a viewer. A load balancer reuses connections, and an independent check lost three of three HTTP broadcasts that way. A connection with another request in progress is now spared.

### A leader's slow disk

The leader used to hand over its role itself, after three slow probes of its disk. That transfer waits for the same disk, several times.

| 30 operations a second | Slowest source of each fault, s |
| --- | --- |
| Three probes, 0.5 s apart, then a transfer | 2.6, 2.0 |
| Slow probes for 0.5 s in a row, then a transfer | 2.4, 2.3: no gain |
| **A probe counts while it is still waiting, and a follower campaigns** | Eight faults: 1.1 to 2.5, median 1.6 |

So there is now one way to replace a slow leader.

### A shortcut that stays

A server that hears no peer gives up its quorum after 0.5 s. Blaming itself covers that case too, half a second later, so I tried to remove the rule.
In virtual time (40 channels, four kinds of partition, four runs each) the slowest source stayed at 1.1 s, but appends were over 5.05 s apart in eight runs instead of four.

### Five clusters at peak

Commit 08c15cb, five clusters side by side. The 22nd fault, a power loss of the leader with resets, came after the load had ended, so there were 105.
Two clusters were invalid, with 11% and up to 35% of steal. They had 1 and 166 `result_delayed`, and 1 and 10 gaps in 160p30 on healthy owners. The violations that the reports list, and the source of 4.5 s, came before the first fault.
A valid cluster's slowest source without a fault, 2.2 s, is from that period too. From the first fault on, all five stayed within 2.8 s per source and 6.8 s between appends, and no viewer stalled.

One valid cluster had a 160p30 gap on a healthy owner. It is probably from the silent power loss of the leader with the source of 2.7 s: during the takeover a second, healthy server missed its probes and was drained.
That also happened once after a slow disk. I suspect the two processors that a server now keeps at 1.3 busy cores, but did not test it.

Two earlier runs of one cluster had no violation, stall or such gap: 22 faults on 9afebaa within 2.1 s, and six slow links and disks on c46610b within 2.9 s.
In the latter, a leader took 5.5 s to find itself slow. I inferred that two accusations never arrived together, so one now suffices for a server whose own links are bad.

## independent-check

Eighteen more such faults with 34 busy channels, on 4, 6 and 8 cores, logged every 503 and had no refusal by admission. The cause remains unknown.

### The seventh check

Another model, which had written none of the product, read the changes from abf0b7b to 08c15cb and their tests. It changed no rule, and added these cases.

| Behaviour | Case |
| --- | --- |
| Shards move by load, with no gap and no late listing | The fault `uneven-load` adds 40 channels to one server's shards, and requires that some shards leave it. |
| Striped second copies, batched requests, large bodies | `-audit.servers`, and twelve channels with segments of up to 3 MB in `-audit.full-size` |
| A slow server keeps its publishers | `TestAPIStreamsSurviveSlowLinksOfTheirServer` |
| A stream without audio gets silence of the same length, and `CODECS` says so | Both stream tests |

The third found **a bug**: a slow server reset an HTTP publisher whose connection had served a viewer, as behind a proxy. 5600589 fixes it.
A modified FLV file showed that two frames in one RTMP message turned all of a channel's renditions into gaps; 6b4cdef separates them.

Each run was made once, with TLS, and **none had a violation**. "One" is an idle VM of 8 vCPUs. "Separate" is four servers of 3 vCPUs, with the clients and the workers on two more VMs.
Its twelve faults are real power losses (of a member, a client of etcd, a partitioned server that returns empty, most workers, and all servers with one disk emptied), two pauses, three partitions, a slow disk and a link of 20 Mbit/s.

| Product | Machines | Run | Seed | Sources | Slowest source through one failure |
| --- | --- | --- | --- | --- | --- |
| ca06dd5 | One | 22 faults, and all other tests | 701 | 15,741 | 1.6 s |
| 6ff77de | One | Five servers, full size, ten faults | 702 | 6,886 | 1.3 s |
| 20fdeb7 | Separate | Full size, twelve faults | 703 | 10,830 | 1.4 s |
| 3f40668 | One | 23 faults, and all other tests | 705 | 16,257 | 1.9 s |
| 3f40668 | One | 34 busy channels, nine faults of the delegate | 706 | 14,012 | 1.9 s |
| 08c15cb | One | 23 faults, and all other tests | 707 | 16,491 | 1.5 s |
| 08c15cb | One | Four pauses of 35 s and four restarts beside a dead member, aimed at the delegate | 708 | 8,422 | 1.3 s |
| 08c15cb | Shared | The same, with random targets | 705 | 8,371 | 1.3 s |
| c18a123 | Shared, 32 vCPUs | `make audit`: 23 faults on four clusters, and all other tests | 710 | 15,925 | 2.2 s |

**The run on separate machines was not repeated on 08c15cb or c18a123**, for lack of machine time. The later power losses below include 2ecf9a8, the last change to the store.

With the synthetic encoder, only the loss of the quorum left 160p30 gaps. `make test-upgrade` passed on d98aa63. The sixth check's source of 8.5 s did not recur.

**The power loss can fail the audit.** These VMs keep `O_DIRECT` writes without a sync, so two builds of aab4204 used buffered writes. With `fdatasync`, two power losses of all servers lost nothing.
Without it, one gave 9,176 violations of `durable`.

Two effects broke no rule, and are not explained:

- With seed 705 on 3f40668, a pause of 35 s shed all but 160p30 from 113 segments, although the pool had room. Nine such pauses on 08c15cb shed nothing.
- `TestVideo` does not forbid 160p30 gaps. On idle machines it had none in 93 segments on ca06dd5, two on 3f40668, and four and one on 08c15cb. The four were one in each channel, after the delegate's crash.
  Side by side at a load average of 60 to 100, four runs of each had 5 gaps on 08c15cb and 9 on abf0b7b. So a regression is neither shown nor excluded.

Failing disks and wrong clocks; more than five servers; a drain right after another server's outage;

## input-repair

The tests decode a signal that flashes and beeps each second (`TestSoundAndPictureStayTogether`, 41 faults;

That version compared one frame's skew with the mean. Audio in groups of 0.4 s makes single samples differ by that much, so small jumps hid.
The *peak* skew of a second is exact to one frame. Each step now proposes the correction that undoes it, and the next peak decides.

| Out of sync, of 1,000 new seeds | Mean | Peak |
| --- | --- | --- |
| Constant rate: no fault, dropped or delayed frames, jumps from 1.5 s | 0 | 0 |
| Constant rate, a jump from 0.3 s in audio; video; both | 78; 33; 2 | 0; 0; 0 |
| Repeated jumps or losses, a later loss, a new latency, drift that steps back | | 0 |
| Still periods: no fault; audio dropped; both dropped | 0; 0; 5 | 0; 0; 0 |
| Still periods, a jump from 1.5 s in audio; video; both | 159; 414; 28 | 0; 16; 0 |
| Still periods, a jump from 0.3 s in audio; video; both | | 14; 22; 0 |

The command is `go test ./internal/ingest/segmenter -run RandomPublishers -seeds 1000 -first-seed 10000`. A lone jump in a stream with still periods may leave 0.2 s;
every other case must be exact. A stream needs one second of evenly spaced frames before the jump, or there is no skew to compare with.

- A reference that follows the recent skew would take a drifting clock's own correction for a jump. The reference is the range of all earlier peaks.
- Accepting only corrections that equal a step missed 80 of 200 small video jumps in still periods. A skew more than 0.2 s outside the range is now corrected after any step.
  The price: a publisher whose latency changes that much just when it loses frames is shifted until the latency returns.
- Numbered segments have no order of arrival. Refusing a forward step when both tracks hold equally much media also refused 4 of 100 valid segments with losses in both, so only backward steps are refused.

A MediaSource cannot gain a track: without the page's help, hls.js, video.js and Chromium stop for good. So every stream now has a track from its first segment.
The cost is that a video-only stream declares audio. Numbered segments without audio stay as they are, because publishers may compare the stored bytes.

### New inputs

114 new broadcasts of the known kinds ran through real servers and FFmpeg workers, over RTMP, SRT and HTTP: 1 to 120 fps, 8 to 96 kHz, OpenH264 and GStreamer's muxers.
Every variant was decoded and compared in pictures, flashes and beeps, pitch and captions. They found one fault, and all pass on commit 08c15cb.

**Renditions of a nearly empty picture were gray.** Color bars at x264's default quality need 43 kbit/s, which limited the renditions to 10 to 27 kbit/s.

| Error of the four renditions of color bars, in levels | 160p30 | 360p30 | 480p30 | 720p60 |
| --- | --- | --- | --- | --- |
| Before | 81 | 81 | 81 | 26 |
| A floor of 0.2 bit/s per pixel | 81 | 0.8 | 0.7 | 0.5 |
| `qpmax=51` | 9.0 | 4.4 | 3.5 | 1.7 |
| Both, and at least 30 kbit/s | 1.8 | 0.8 | 0.7 | 0.5 |

`qpmax` for all outputs took noise to 447 kbit/s in a rendition that declares 338, so it applies only below 1 bit/s per pixel.

## picture-verification

### On separate machines

The collapse was the machine's: three 8-core servers and three load machines carry the full scenario, with TLS and payload scale 0.005, with no violation or missed deadline.

| Run | Wrong workers removed | Slowest, s | Honest removed | Wrong results published |
| --- | --- | --- | --- | --- |
| 5,000 workers | 250 of 250 | 39.5 | 0 | 5,764 |
| 7 FFmpeg workers; three turn black, inverted and undecodable | **2 of 3** | 30.2 | 0 | Not counted; 8 gaps |
| The same, after the fix below; two runs | 3 of 3 | 31.1, 35.6 | 0 | 20 and 16 of 112 |
| 5,000 workers, commit 08c15cb, another seed | 250 of 250 | 44.8 | 0 | 5,691 |
| 7 FFmpeg workers, commit 08c15cb | 3 of 3 | 38.8 | 0 | 8 of 105; 3 gaps, not investigated |

The undecodable worker's encodes failed before any upload, so no verifier saw them, and it kept taking jobs. It had already found its own sample wrong each time. It now exits then.

A check took 0.38 to 0.55 core-seconds on idle VMs, and 0.93 in one run on the saturated shared one. Taking the lower of two random offsets shortens the decode, and gave 0.35 to 0.45.
That is not kept, because a picture that freezes is still right at the start of a slice.

## placement

### Placing shards by load

### Problem

Shards were placed by count. Two failures followed from that (scaling):

- With real bytes on 72 servers, a server owned 8 to 25 channels. With the links 70% full on average, the busiest was past its own: 49 violations.
- A server that cannot carry an equal share became slow, lost all its shards, recovered, took them back and became slow again, every 17 s.

### Decisions

| Decision | Alternative | Reason |
| --- | --- | --- |
| An owner publishes a shard's load in its own key, in the commit that changes it by over 1/(2√channels). | In the head record | Every commit rewrites that, so it cannot be watched. Older releases ignore the new key. |
| | Reports to the controller | The load of a failed server's shards must be known to all at once, also if the controller has failed. |
| Load is source bytes, plus 600 KB per segment. | Channels | Bitrates differ tenfold. The constant is admission's ratio of the two CPU costs. |
| A server gives up a shard only above the mean by 1/16 and by two channels, and only if that lowers the pair's maximum. | The best balance | Each move makes its channels wait for a load, and its workers reconnect. |
| Even counts are restored with idle shards, and with live ones only for a server that lacks a quarter. | With any shard that fits | That was built first. A move for load then caused another for the count: 119 moves of any shard per 500 starts on 12 servers. Now 57 live ones move. |
| A server halves its weight when it becomes slow, takes off a quarter after 4 s of overload, and adds a tenth per minute. | A configured capacity | What a virtual machine carries changes within minutes. |
| Weights and failures together take at most a third of the servers out of use. | One server | That was built first. With two weak servers of five it kept each at half a share, and one relapsed every 20 s. |

Two more first versions were wrong. Halving at the first overloaded sample lowered 11 of 12 weights within 6 s of a failure, before the controller knew that the whole cluster was saturated.
Halving the load that was carried, not the weight, sent a server that was just taking its shards back to 11% at once.

In the model of `plan_test.go`, 27 moves bring the busiest of 72 servers from over 20 channels to 15. With 3,000 channels on three servers, replacing 500 moves no shard.
A ramp costs more: 1,000 starts in 27 s caused about 400 claims on 72 real servers, idle shards included.

### A budget for inputs

A full link makes attempts late. The scheduler then hedges them and cuts shorter slices, and each of those sends more of the source through that link. A worker that still waited for its input
also looked like a slow encoder; heartbeats now tell the two apart. While a server is congested, and for 10 s after, a segment's attempts may fetch 1.5 times its source. The lowest rendition alone is exempt.
The budget is off otherwise, because retries after a mass loss, and slow cores, need more.

`real-bytes.yaml --scale 0.167` on twelve 2-core servers with links of 110 MB/s, which are 77% full before one server is stopped. One run each, all without a violation, and all with placement by load:

| Budget | Most sent to workers by one server | Most hedges by one server | `capacity_share` | `missed_share` |
| --- | --- | --- | --- | --- |
| None, in a run with a longer start | Not counted | 8.9/s | 0.84 | 6.2% |
| While writes take over 250 ms | 42 MB/s | 5.4/s | 0.83 | 9.7% |
| While writes take over 100 ms, which was nearly always | 26 MB/s | 2.5/s | 0.88 | 7.9% |

So the budget bounds the bytes, but does little for the gaps once the links are full. 100 ms is normal for some disks, so the product holds the 250 ms rule for 10 s instead. That variant ran only on 72 servers.

My first model was too harsh: at a fifth of the bytes and of the link rate, with packets of 60 KB as before, 20 servers had 46 violations.

### A weak server

`peak-endurance.yaml --scale 1.92 --payload-scale 0.001` on five 8-core servers, one of them limited to 85 Mbit/s where it needs about 100. One run each:

| Placement | Slow verdicts of that server | Outcome |
| --- | --- | --- |
| By count | Every 17 s | 2 violations in 110 s |
| Weights, first version | 6 in 150 s | No violation; `capacity_share` 0.977; invalid, for a timer that was 1.1 s late |
| Weights | 4 in 150 s | No violation; 0.991 |

In the last two runs another server was slow by itself. The limited one relapses even at a tenth of a share, because viewers, publishers and second copies alone take two thirds of its link, and weights do not steer those.

## players

- **The start.** A session began at its segment's first frame if it was less than 0.7 s late, and played as soon as it could. With 1080p60, one page in five was then 12.7 s behind.
  It now loads 0.7 s ahead, and plays when the target arrives. In the next run, the largest delay was 11.3 s, of which 0.2 s is the lower target below.
- **Joining.** The dates give the newest entry's age, unless the clock is wrong, a reconnect has made them lag, or a cache is stale. The page then assumed 2 s, which can be 4 s too little.
  It now waits for one listing in that case: 2.0 to 5.7 s until it plays, against 1.1 s with usable dates. Assuming 4 s would start at once, but with no buffer on a rendition.
- **Delay.** A segment lasts 4 s and its latest deadline is 6.5 s, so 10 s would stall at a missed deadline. The target is 10.9 s from the source's listing as the page sees it.
  Ingest adds about 0.2 s, and nginx up to 0.5 s, because it polls its cache lock. With 11.1 s, one of ten joins through nginx reached 11.91 s.

### Three more failures of Chromium's native player

| Symptom | Cause, from `segment_stream.cc` and `hls_rendition_impl.cc` | Change |
| --- | --- | --- |
| "Not in DTS sequence" while the broadcaster is away | After a reload, it continues with the entry whose date is nearest to its buffer's end, if that is within 1 s. A last segment shorter than 1 s matches itself, and is appended again. | Its views have no dates, so it counts sequence numbers. Both viewers of the new test failed before, and none does now. |
| One failed start in 20 through nginx | The cached `aligned.m3u8` was older than a fresh `start.m3u8`, so it had no further entry. Variants of different ages are fatal too. | The views are `private`, and the edge passes these requests through. That costs one origin request per such viewer every 4 to 8 s, and removed two values from three cache keys. |
| A second stall of 0.7 s after a long reconnect | It polls every 4 s, and resumes with two segments. One late entry costs it a whole poll. | Its reload waits while a due entry is undecided. |

I had first believed that the repeated segment needed a playlist per viewer. It had begun with `EXT-X-PROGRAM-DATE-TIME`, and depended on when the test killed the broadcaster.
Letting `start.m3u8` lag by a cache's age was rejected by arithmetic: 2 s more would put the player beyond the 21 s above.

### Audio that appears

With a video-only stream that gains a track after a discontinuity, hls.js, video.js and the native player stopped for good. With a silent track from the start, none of 16 viewers stalls,
also where the real audio has another sample rate. The watch page starts a session at that discontinuity, which took 0.44 s, and under 0.25 s once it no longer waited for its timer.

### Dropped frames

The first test of late audio joined two FFmpeg runs with an overlap of 44 ms, and Shaka and the native player lost 2 s of video there. Chromium's MPEG-TS parser takes a frame's duration from the PTS, and Media Source Extensions
wait for a keyframe after a DTS step of more than twice that duration. An encoder with B-frames puts the gap of dropped frames into the DTS two frames late, so it follows an ordinary frame. hls.js and video.js take durations from the DTS.

| Input | Without `LimitDTSSteps` | With it |
| --- | --- | --- |
| 3 of every 157 frames dropped | Of 60 s, Shaka stalled for 17 and 23 s, the native player for 11 and 24 s with one fatal error, and `hlsdemux2` for 2.2 s. | No stall |
| 3 of every 23 | Not run | The native player skipped 0.47 s once, and `hlsdemux2` paused for 0.55 s once, each at a segment's end. |

A gap in the last frames remains, since the next segment's first DTS defines the durations. Raising the DTS before it would hide at most the 80 ms by which they lead, and cost the renditions their B-frames.

One run had a keyframe every 2.3 s, and so segments of that length. Shaka and `hlsdemux`, held to a rendition, stalled for 0.9 and 0.6 s. They count their buffer in entries.

### The cost model in `shed-gop250`

The highest rendition missed deadlines beside idle workers, 19 of 57 jobs in one run. A slice's start was priced as for 1080p, whatever the source's size.

### The whole suite

On 9 vCPUs, `make test-players` passed whole in both of two runs, the second at 08c15cb. Four runs with gameplay at that commit had largest delays of 11.34, 11.48, 11.61 and 11.72 s.
In the second, the source's page paused for 0.28 s. That page needs no worker; the cause was not determined.

Both `shed` cases at once, 64 viewers on those cores, failed: two Shaka players left the highest rendition for 30 s, without a stall. That is the length of Shaka's ban after dropped frames, so I infer a lack of CPU.

With the slow test workers, the higher renditions still miss a broadcast's first one to three segments.

## plumbing

| Poller for workers' sessions, 160 lines | 266 workers, 0.5% payloads, side by side: 17.9 ms with it and 18.0 without, and 8% more context switches. A run with five times the load was invalid. Earlier, 0.6 ms with 2,000 workers. | 0 to 0.6 ms | Kept because the cost target is missed, and sessions are 15% of the CPU time at ten times the peak. |

## scaling

### Fewer packets, and placement by load

Placement has the changes for uneven load. For the packets, I counted the segments of each socket on five servers, each with its share of ten times the peak.

| Packets per second and server, both ways | Before, on 5 servers | After, on 26 |
| --- | --- | --- |
| Workers' control streams | 25,400 | 21,300 |
| Viewers and observers | 12,300 | 12,500 |
| Other servers | 13,500 | 14,200 |
| Workers' transfers | 6,300 | 6,200 |
| In all; about 70,000 before on 26 servers | 60,000 | 57,000 |

| Change | Reason | Effect |
| --- | --- | --- |
| The server sends a keepalive unasked, just before every third heartbeat, which then carries TCP's acknowledgement. | A requested reply cost two packets every 500 ms. | 13.2 to 11.0 packets per worker and second. Heartbeats every 250 ms cost 8 with their acknowledgements, so **a large factor would need slower detection**. |
| Beyond four writes in 10 ms, small requests to peers wait for the end of that window. Second copies go to one peer per 512 KiB. | The more peers, the fewer messages meet in one write. | 26 servers exchange about as many packets each as 5 did. The two were not separated. |
| A heap above 128 MiB may grow fourfold if memory allows. | Each of thousands of goroutines must assist a collection, so the server nearly stops for 100 to 200 ms. | One collection every 14 s instead of every 2.5 s, for 0.9 GB more memory |
| A heartbeat that changes nothing scans no other record. | The scan grew with the cube of the server count, summed over the cluster. | It was 5% of a server's CPU time at 72 servers. |
| Three servers poll for the dashboard; the controller's status has no element per server; floors are read less often with many shards. | Each was quadratic. | By arithmetic |

#### Runs at ten times the peak

`peak-endurance.yaml --scale 10 --payload-scale 0.001 --viewer-sample 0.0025`, with TLS and default settings; a server was stopped after 150 s. **No run was both valid and free of violations.**

All new VMs first exchanged 10,000 requests a second each, beside CPU loops, for 5 s. They were ranked by steal and by the tunnel's CPU time, and the worst two or three of the 8-core ones left out.
The peak ran beside them on three servers, of ranks 7, 15 and 23. That test predicted lasting steal only roughly.

| Run | Commit | Machines | Outcome |
| --- | --- | --- | --- |
| 7 | Shortly before 8dfd710 | 26 servers, Zen 5; 32 load machines of 3 cores | Stopped after 110 s, with 3,599 violations. The load machines saturated, and then spent half of their time on handshakes. |
| 8 | 48f5be2 | 26 servers; 30 load machines of 6 cores | All 640 s with **no violation or stall**, `capacity_share` 0.974, `missed_share` 0.004%, source p99 254 ms and maximum 1,505 ms. **Invalid**: a timer of one load process was 1.17 s late, against a limit of 1 s. |
| 9 | 08c15cb | 26 servers, Zen 3; 58 load processes on 29 machines | Stopped after about 6 minutes. 52 violations, all reported in the first 65 s, while six servers were slow in turn. They lost 26% to 58% of their CPU time to steal then. |
| 10 | 08c15cb | The same without the worst VMs: 24 servers | Stopped after 300 s, with 377 violations. Two servers missed most deadlines for a while. One had 1,451 channels and a tunnel that was 97% busy. |

A stopped run writes no report, so the kinds of the violations in runs 7, 9 and 10 are unknown, and so is whether runs 9 and 10 were valid: most of their load machines had near or over 10% of steal.
The VMs of runs 9 and 10 were of an older generation, with about twice the round trip in the test. Commit and hardware changed together, so a regression is not excluded.

| CPU time per segment at full load, etcd included | Ten times the peak | The peak | Ratio |
| --- | --- | --- | --- |
| Run 8 | 6.46 ms | 5.81 ms | 1.11 |
| Run 9, up to 250 s | 7.21 ms | 6.58 ms | 1.10 |

In run 8, etcd's database stayed at 427 MB from 240 s on, its process at 0.7 GB, and a server at 1.9 GB. The peak beside it was valid, with no violation and 0.970.
The peak beside run 9 was invalid: it had 1,090 violations and stalls, all in its last 10 s, when a load machine lost up to 64% to steal.

The late timer of run 8 was probably a garbage collection under steal. One stops a load process of 1,000 channels for about 300 ms on an idle machine, and some load machines lost 60% for seconds. Runs 9 and 10 used processes of half that size.

#### Real bytes at 73% of the links

`real-bytes.yaml --viewer-sample 0.0025`, 180 s, on 72 servers of 2 cores whose links were limited to 940 Mbit/s. They were the best 72 of 107 and of 80 VMs in the same test. One was stopped after about 66 s.

| Commit | Sent, mean / busiest | Changes of slowness | Outcome |
| --- | --- | --- | --- |
| 5eae9d4 | 86 / 100 MB/s, with retransmissions | 14 | **Valid; no violation or stall**; `capacity_share` 1.00, `missed_share` 0.18%; at most 17 channels per server |
| 08c15cb, on Zen 3 | 87 / 102 MB/s before the cascade | 626 | **48 violations, and stalls**; `capacity_share` 0.49, `missed_share` 11%. Invalid, for over 10% of steal on several load machines. |

The second run failed before its fault, by a cascade of slow verdicts. Many servers were slow at once, so they had judged themselves: only that bypasses the rule of one slow server at a time.
08c15cb had just let a single accuser convince a server. That now applies only up to five servers. **The cause is inferred from the logs, and no run has confirmed the fix**: machine time was used up,
and two models of bursts in virtual time drained servers with and without it. The older rule for a server's own verdict is not limited either. Hardware and the alignment of commits also differed between the runs.

- **A server whose packet rate is saturated can collapse without being slow.** In run 10 one missed nearly all deadlines for 20 s while its commits took 40 ms, so neither its weight nor the input budget responded.
  Its assignments doubled meanwhile, and it was given more workers. Its own share of missed work would be the signal. The violations were reported in the same minute.
- With six or seven shards per server, each shard of a slow or failed server adds 15% to its new owner. That is what overloaded the server above.
- Every heartbeat still goes to every server. At 72 servers, receiving them takes about 6% of a server's CPU time, and sending them a quarter of etcd's 1.8 cores. Neighbors could judge silence and publish only verdicts; that changes the failure detector and its format.
- Weights do not steer viewers, publishers or second copies.

## scheduling-results

Against them, in the first scheduler with bundles, misses fell everywhere except in `decline` (0.0073 to 0.0099), where the shorter deadline leaves less time to drain the queue.
`capacity_share` was 0.5 points lower in `preempt-800`, up to 0.3 lower in the other losses, and 1.1 lower in the worst seed of `noisy-capacity`. The causes were found later.

## shedding

Several mechanisms above were replaced later. Every 250 ms each server reports its capacity, backlog and demand to one controller. The line gives jobs to all of the capacity,

| More than 0.4 s of work stays queued for 4 s | Give jobs to up to 18% less until that ends. |
| Capacity has fallen, or risen, in each of the last four seconds | Continue the least of those changes for 4 s. |
| Capacity returns | Restore at once. Up to four slots of an unmeasured worker count at the typical speed. |

| Capacity falls, rises and falls by 7% within 40 s | For 20 s, use its mean less half of its deviation, or less if a dip would queue over 0.6 s. Restore only after 8 s with room. Follow a level that is 25% beyond the swings. |
| Capacity and demand differ between servers | Move workers, at most every 1.5 s; at once to a server without any. A worker finishes its jobs first. |

## shortfall-losses

### Where capacity went in a shortfall

Cells are `capacity_share` / `missed_share` / transitions per minute. Real runs have full counts, TLS and payload scale 0.005, on 8 vCPU AMD EPYC VMs with 1 to 22% of steal.

### The problem

With bundles (abf0b7b), six standard scenarios were worse in the simulator than with 90693ca, and `distant-workers` had 0.9125 on real servers against 0.970 simulated.
The plots showed too much shedding for 15 s after each loss. **That was the wrong guess:** a sample of every slot's state showed no idle slot in those seconds. The shedding only drained the queue.
Traces of the controller on real servers, and those samples, showed five other causes.

1. **Slots waited for fetches.** The next bundle was assigned one estimated fetch ahead, and that estimate tends to the minimum.
2. **A backlog sustained itself behind slow links.** After a wait of 1 s the lowest rendition ran alone: 0.1 s of encoding behind 0.9 s of fetching. Real servers reached that state again
   40 s after the loss, and the simulator did not. It also lacked checks and the dispatcher's tick, which explain only 0.5 points.
3. **Restores were late.** Returning workers counted after their first results, and while much is shed there are too few jobs to measure them.
4. **Any dip set the budget for 20 s.** Hosts that were busy for a moment left 35% of a pool idle. A stall of one real server kept 22% shed for 12 s at a capacity of 110%.
5. **Slices cost 1.85%** in `preempt-800`, which whole jobs did not pay.

### Each change by itself

`capacity_share` at scale 0.2 with `model.message_delay=25ms`, means of seeds 1 and 2.

| Change | `preempt-800` | `preempt-half` | `preempt-most` | `distant-workers` | `busy-hosts` |
| --- | --- | --- | --- | --- | --- |
| None | 0.9831 | 0.9777 | 0.9460 | 0.9581 | 0.9635 |
| Assign 1.5 fetches and 100 ms ahead | 0.9850 | 0.9794 | 0.9480 | 0.9724 | 0.9649 |
| The lowest rendition stays in its bundle | 0.9830 | 0.9781 | 0.9469 | 0.9676 | 0.9640 |
| New workers count at once | 0.9839 | 0.9803 | 0.9636 | 0.9609 | 0.9640 |
| A meter window of 4 s instead of 10 s (now 3 s) | 0.9831 | 0.9777 | 0.9460 | 0.9599 | 0.9679 |

The following were measured on top of those, at scales of 0.1 to 0.5.

- **No caution after a loss.** 128 cores that lose 16% and then half, while a quarter slow down: 0.875 to 0.895. `ci-runners`: 0.967 to 0.980.
- **The trend.** In `decline` the queue grew to 5 s before the last worker left, and 160p30 was missed 4 s too early. Extrapolating a fall took the misses from 0.0122 to 0.0079,
  and a rise the share from 0.976 to 0.984. Two steps of 2 s mistook a single loss and noise for trends; four of 1 s do not.
- **A gentler drain** below 1 s of excess took the transitions of `preempt-800` from 0.033 to 0.026, and a limit of 18% those of `preempt-most` from 0.320 to 0.306, with the same misses.
- **A smaller reserve in a calm shortfall** took `preempt-800` from 0.9873 to 0.9903. Under every backlog, it cost a pool with noisy encodes 1.3 points and left gaps in 160p30, so it follows the noise and the retries.
  **It has a price:** when a server fails in such a shortfall, its channels lose about 13 segments of 160p30 at scale 0.2 instead of none, and `failover-in-shortfall` misses 0.0018 instead of 0.0008.
- **A deadband of one group of channels.** The line used to alternate between two groups every 8 s.

Two of these changes opened gaps in 160p30, which had their own causes. Workers with false slots passed as slow links just under a limit of 1 s; their uploads now tell the two apart.
In `upload-bursts`, a later segment's listing closes jobs before their deadline; such a segment's lowest rendition now goes first (44 gaps in two runs, then none in three).

### One detector of swings

It replaces the caution, the filter for noisy speeds, the overcommit, the hold after a reversed restore and a new controller's inherited limit. The first return of capacity is now always followed.
Rows are variants of `noisy-capacity`, at scale 0.1, as means of three seeds.

| Workers lost, and for how long in each period | abf0b7b | Now |
| --- | --- | --- |
| 26%, 7 s of 14 | 0.950 / 0 / 0.057 | 0.997 / 0 / 0.044 |
| 26%, 10 s of 20 | 0.961 / 0 / 0.055 | 0.970 / 0 / 0.054 |
| 26%, 15 s of 30 | 0.956 / 0.0001 / 0.233 | 0.956 / 0 / 0.091 |
| 26%, 30 s of 60, which both follow | 0.979 / 0 / 0.161 | 0.990 / 0 / 0.124 |
| 10%, 7 s of 14 | 0.945 / 0 / 0.072 | 0.958 / 0 / 0.063 |
| 40%, 3 s of 7 | 0.866 / 0.0002 / 0.058 | 0.954 / **0.0039 / 0.174** |

Discarding the history at a new low, as before, raced with a fall that spans several reports: one seed had 1.4 transitions per minute. Samples are now clamped to the levels that have repeated.

### What else was removed, and what stays

- **Extra workers for a server that misses deadlines** gained nothing at `model.server_slowdown=40` (0.9794 against 0.9788), and are gone.
  At 150, one server of three attracted 72% of the workers, because it lowered the mean that bounded it. With the median it gets 50%, and the share is 0.38 instead of 0.22. The simulator has no health signal to remove such a server.
- **The delegate stays.** Without it, `small-pool` has 0.78 and `few-machines` 0.72.
- **Moves to a server without workers, and the estimate from idle workers,** change no simulated scenario. They stay for the real faults in small-pools.md.

Without gain, and not kept: draining before the queue has stood for 4 s, ignoring the queue of a minority of servers, hedging the lowest rendition earlier, and ending delegation only with a short queue.
Giving 720p60 and the lower renditions separate whole jobs would avoid most slices with timers. It doubles the fetches and is useless with a real decoder, so we did not build it.

### Seeds that were not used for tuning

Simulated at full counts, worst of seeds 11 to 13.

| Scenario | 90693ca | 86aa098 |
| --- | --- | --- |
| `preempt-800` | 0.9902 / 0.0003 / 0.025 | 0.9906 / 0 / 0.022 |
| `preempt-half` | 0.9822 / 0.0007 / 0.122 | 0.9874 / 0 / 0.101 |
| `preempt-most` | 0.9524 / 0.0124 / 0.323 | 0.9712 / 0.0109 / 0.309 |
| `lease-storm` | 0.9753 / 0.0034 / 0.154 | 0.9826 / 0.0017 / 0.139 |
| `noisy-capacity` | 0.9703 / 0.0015 / 0.128 | 0.9911 / 0 / 0.046 |
| `decline` | 0.9784 / 0.0071 / 0.389 | 0.9904 / **0.0075** / 0.385 |

The mean of `preempt-800` is still lower, 0.9908 against 0.9913, and so is the worst of seeds 1 to 3, 0.9904 against 0.9912.
In `decline` no worker exists for 10 s, and a deadline of 5.5 s allows no less than about 0.0064. Extending it while no worker exists would gain about 0.001, but delay the fallbacks just when viewers depend on them.

**Verification** (`model.verification=false`) costs at most 0.0001 in `preempt-800`, `preempt-half` and `distant-workers`, where decoding is free. In `real-ladder` it costs 0.3 points (20 seeds).

### Real servers

| Build | Runs, with seed 1 |
| --- | --- |
| abf0b7b | `distant-workers` 0.9125, `busy-hosts` 0.957, `preempt-half` 0.975; `zombies` at 13,510 writes per second passed |
| abf0b7b | `slow-cores` 0.988, **invalid** (21% of steal), with 44 late listings in its first 7 s |
| b4f9aa8, shortened | `distant-workers` 0.973 with five gaps in 160p30, `preempt-800` 0.984 over 175 s with one, `slow-cores` 0.9996 |

In the invalid run, one server stalled while 7,300 workers opened their connections, on VMs whose memory had never been touched. Later runs wrote to 6 GB of it first. That this was the cause is not proven.

`publish_ms_p99` includes a run's first segments, which are 1.7% of all. The typical speed was a mean of 200 samples, or 0.4 s, and at a cold start fast and slow workers deliver in waves.
That extended deadlines, and a 60 s simulation of `steady` had 4,016 ms. With two samples per worker it has 3,832 ms.

#### The runs on 08c15cb

The manual has the valid ones. Six clusters ran side by side, on hosts with much steal. Five runs had more than 6 s between appends, up to 6.57 s.
The design allows 5.8 s plus a commit, and these runs had sources up to 0.7 to 1.9 s late; we did not trace the intervals. Six runs with seed 1, on two of the clusters, were invalid:

| Scenario | Steal of a load VM | `capacity_share` | Violations, nearly all late listings |
| --- | --- | --- | --- |
| `distant-workers` | 64% | 0.884 | 1,671 |
| `slow-cores` | 52% | 0.796 | 47,971, of which 23 were unread objects |
| `steady` | 63% | 0.999 | 2 |
| `preempt-800` | 61% | 0.980 | 17 |
| `preempt-half` | 49% | 0.950 | 736 |
| `lease-storm` | 54% | 0.972 | 647 |

The VMs were gone before `noisy-capacity`, `decline` and a third `busy-hosts` had finished. Two runs at full counts on 10 and 11 shared cores of one machine overloaded it, with thousands of violations, and were stopped.
Six more at scales of 0.2 and 0.3 also had a load average of 50 to 90 around them; four were stopped, and the other two had violations and no usable figure. So `noisy-capacity` and `decline` are only simulated.

**Open.** In one of about 25 server failures, an audit saw a pool of 12 workers shed all but 160p30 for 4.5 s. From the code: if the delegate was also the controller, its successor
decides before any worker has reconnected, and the hold that follows keeps that line. This was not reproduced.

## test-changes

### Second review for release 0.3.0

Another model, which had written none of them, read the changed tests, tools, scenarios and benchmarks since 1bcf4db. Its verdicts are the last column of the sections below, and come from the diffs unless they name a trial.
These changes had no entry:

| Change | Verdict |

| The checker judges a refused result at the end of the run. | As strict: the condition is the same, and only an event that arrives late can still clear it. |
| `benchmarks/workers` calibrates for 4 s before and after each trial, with encoders that are already running. Its search has steps of 2%. | Stricter: FFmpeg's start no longer counts against the long-running encoders. A sample is shorter, and so noisier. |
| The simulator models checks and the dispatcher's tick. | Stricter. No limit of its tests was relaxed. |
| `benchmarks/quality` logs an inconclusive check instead of failing. | It measures a cost. A wrong verdict still fails it. |
| `TestWrongWorkersAreRemovedAndNoOthers` has adjacent wrong workers. | As strict: the same share. |
| `TestWeightFallsOncePerOverloadAndRecoversSlowly`, `TestReserveShrinksOnlyInACalmShortfall` and the sizes in `TestBodiesOfEverySizeShareAConnection` | They follow changed rules, with exact values. |
| `TestRefusedCommitStopsOnlyItsOwnShard` and the edge tests' ports | Races of the tests. The assertions are the same. |
| The audit's `fallback` rule and its economy check, as changed in the sixth check | Sound. A hidden entry is still a violation of `saved` outside a ban, and 2 s is the promised tolerance. |

### The FFmpeg encoder

| Change | Why | Independent check |
| --- | --- | --- |
| `requireSameTransport` compares each PTS by presentation order, and requires DTS <= PTS. | Renditions have B-frames. The expected timestamps are the same. | As strict. |
| B-frames from `--ffmpeg-output-args` are refused by an encode of a source without a DTS lead, not at the start. | They are valid where the source's timestamps allow them. | Intended. The refusal is still required. |
| Ingest's rendition test expects two frames for each interlaced one in a field-rate output. | The rendition has all the motion. | Intended and exact. |
| `TestOpaqueSegments` expects a keyframe after 2 s. | Slices need one. | Intended and exact. |

| Change | Why | Independent check |
| --- | --- | --- |
| The watch page's `pause` case pauses for 125 s instead of 120 s. | It expects "2:00" to "2:09 behind live", and 120 s is the edge of that range. The change followed a failure. | As strict: the range is still 10 s wide. |
| `TestRollingRestartAndReplacement` has 34 channels and 102 workers instead of 16 and 48. | It expects an added server to get workers, and a pool below 80 now may stay on its delegate. The assertions are the same. The change followed a failure. | As strict, at a higher load. The audit restarts small pools. |

### The silent track and small jumps

| Change | Why | Independent check |
| --- | --- | --- |
| Ingest's video-only inputs expect a silent track as long as the video, instead of none. | Intended. | As strict. The audit also decodes the silence. |
| `TestAudioTrackSurvivesAReconnectWithoutIt` became `TestAudioTrackExistsBeforeAndAfterTheInputHasOne`. It no longer requires that `push` continues the previous sample rate. | `push` adds its own silence, after a discontinuity. The test now also decodes audio that appears. | **Weaker** for `push`, otherwise stricter. [The old test is back](bugs/push-changes-silent-format.md). |
| `TestNoRenditionOutranksTheSource` lets a rendition's limit exceed a source below 230 kbit/s. The order of `BANDWIDTH` is still required, for two more sizes. | It demanded limits that ruin the picture. The change followed a failure. | **Weaker** below 230 kbit/s, by design: the source then ranks first only by an overstated `BANDWIDTH`. |
| `FuzzAccessUnits` skips an input with a start code after its first slice. | It found that two frames in one call are counted as one. That breaks the caller's contract. RTMP did that, and now separates them (`TestFramesThatShareAnRTMPMessageAreSeparated`). The change followed a failure. | It was **weaker**: in a trial, an RTMP message with two frames reached that call. The new test covers that input, and the fuzz test now passes it through the demuxer instead of skipping it. |
| `TestRandomPublishersStayInSync` runs 10 seeds of 29 cases instead of 20 seeds of 12, and a jump of the video must be undone exactly. | The same CI time. `-seeds` runs more; 1,000 were run. | Stricter per case. The ten dropped seeds passed then; one [failed later](bugs/still-start.md), so the test has 20 again. |

### Players

| Change | Why | Independent check |
| --- | --- | --- |
| The audit and `TestAlignedViewsEndWithTheSlowestRendition` require that Chromium's playlists have no dates, instead of the ordinary ones. `TestResponses` expects them to be `private`. | Dates and shared caches each make that player fail; see players.md. All other fields are still compared. | As strict: a date there is now a violation. |
| The player tests' slow worker takes 2.9 s per output instead of 2.5 s. | The case `shed` expects two such workers to shed one of three renditions. They had 8 s for 7.5 s of work, and the corrected cost model used that in one of three runs. The assertions are the same. The change followed that failure. | The test's premise was wrong. As strict, with less capacity. |
| The watch page's `reconnect` case measures the decoded sound, silence and then 440 Hz, instead of counting decoded bytes. | A stream without audio now has a silent track. | Stricter. |
| `requireSameTransport` expects the source's DTS after `LimitDTSSteps`. | Intended; it differs only where frames are missing. The PTS must still be equal. | As strict, since `steps_test.go` tests that function separately. |
| The new case `dropped-frames` drops frames only inside segments. Its first input, 3 of every 23 frames, is the case `dropped-last-frames`, with limits of 0.7 s per interruption and 1.5 s in all, instead of 0.5 s in all. | This is weaker, and followed a failure: `hlsdemux2` paused for 0.55 s at a gap in a segment's last frames, which is not repaired. See players.md. | The failing input had first been removed. It was **restored** with these limits, which the manual states. |
| The watch page's delay includes the first picture. | It was left out while the page could start at a segment's first frame. | Stricter. |

### Waits through faults

| Change | Why | Independent check |
| --- | --- | --- |
| `TestSlowServerEndsBlockingReloads` accepts a reset as well as the refusal, within the same 2 s. | A slow server now resets its viewers. `TestSlowServerResetsOnlyViewers` requires that. | Intended. The check of status 503 had been lost, and was **restored**. |
| The load tool's viewer gives up on a playlist request after 2 s instead of 10 s, as the shipped edge does. | Seed 364 of `TestRandomFaults` stalled: a held request's server lost power and returned between two probes, which no server can signal. The guarantees assume a client that moves on after 1 s. The change followed that failure. | **Weaker**, but within the assumptions. The absence of stalls now holds only behind a cache with that timeout; the shipped HAProxy waits 30 s. |
| `TestResultThatWasEncodedForAnEarlierServerProvesNoCapacity` reports the true encode time of 2 s instead of 10 ms, and the worker no longer announces the bundle. | The announcement missed the slices that a worker sends again; the encode time covers both. | As strict: the same assertions, on what a worker really reports. |
| `TestBrokenStreamIsRetriedSoonAndAFailedOwnerRarely` expects the first retry after 50 ms instead of 25 ms. | All retries now share one backoff. | Intended and exact. The constants that other tests renamed kept their values. |
| `TestNewRejectsInvalidOptions` no longer passes a lease shorter than two heartbeats. | Both options are gone; only that test set other values. | Removed with its code. |

### The cut line without caution

| Change | Why | Independent check |
| --- | --- | --- |
| `TestOscillatingCapacityDoesNotFlapTheLine` expects the first return of capacity to be followed, and the bound of 0.92 from the second. It adds swings of 9%. | The 20 s of caution after every loss were removed; see shortfall-losses.md. The limit of one line move in nine cycles is the same. The change followed that failure. | **Weaker** for the first swing, by design. Half-periods of 10 s were added, and 12 s passes too. |
| `TestReversedRestoreIsNotRepeatedAtOnce` holds the line for 4 s against the same gain again, instead of one of twice its size, which it now expects to be followed within 1 s. | The swing detector replaces the hold after a reversed restore. | **Weaker** for a larger second gain, by design. |
| `TestWorkersMoveToTheOnlyServerThatMissesDeadlines` is gone. | So is its mechanism, which gained nothing. | Removed with its code. |
| `TestNextJobIsAssignedJustBeforeTheSlotIsFree` derives its first job's length from `assignAheadMargin`. | That margin went from 40 to 100 ms. | As strict. |

### The source's rank

| Change | Why | Independent check |
| --- | --- | --- |
| `TestLogOfVersion1YieldsTheSamePlaylists` expects one source's `BANDWIDTH` to be 1 above its highest rendition's. The stored file is unchanged. | Commit ffbd203 ranks a source with a low bitrate first. The change followed that failure. | Intended and exact. Opaque segments are exempt, so modelled viewers select the same variants. |

### Keepalives and the controller's status

| Change | Why | Independent check |
| --- | --- | --- |
| `TestVersion2LayoutIsStable` became `TestVersion3LayoutIsStable`, and four tests offer protocol `3-3`. | The heartbeat lost `RequestsReply`. Version 2 was never released. | As strict. |
| `TestEveryServerCachesClusterStatus` no longer reads `Status.Servers`. | Only that test used the field, which grew with the square of the server count. | Removed with its code. |

### The last slice first

| Change | Why | Independent check |
| --- | --- | --- |
| `TestSlicesFitTheirWorkers`, `TestOnlyTheLostSliceIsRetriedInShorterSlices` and `TestWorkerSendsItsSliceAgainAfterTheLossOfItsServer` expect a segment's slices from its end. The retry is cut after one eighth instead of two, which decodes less twice. | The order was reversed on purpose; see bundles-and-slices.md. | Intended and exact. |

### Collections of a large heap

| Change | Why | Independent check |
| --- | --- | --- |
| `TestOnlyAHeapWithRoomIsCollectedLessOften` expects 300% for a heap of 1 GiB without a limit, and still 100% under a limit of 4 GiB. | The behaviour changed; see scaling.md. | Intended and exact. |

### Sockets and withdrawn puts

| Change | Why | Independent check |
| --- | --- | --- |
| `TestCompletedWriteWithdrawsItsQueuedPut` runs in virtual time, with the same steps and assertions. | It failed once under the race detector on a busy machine. It assumes that the first put reaches the stalled disk within the hedge delay of 100 ms. That cause was read from the code, not reproduced. | As strict. |
| `TestBodiesOfEverySizeShareAConnection` has eight sizes around the new thresholds instead of seven around the old ones. | The constant `maxBufferedBytes` no longer exists. | As strict. |

### One accuser in a large cluster

| Change | Why | Independent check |
| --- | --- | --- |
| `TestServerFindsItselfAtFaultUnlessAPeerHasLateLinksToo` reads either of two fields. | `IsSelfAtFault` was split, because the membership now applies its second rule only up to five servers. The assertions are the same. | As strict up to five servers. A new test has both sides of that limit. |

### The length of a load

| Change | Why | Independent check |
| --- | --- | --- |
| The load of `TestSecondFailureRightAfterAPartition` lasts 120 s instead of 110 s. Its faults and limits are the same. | On 08c15cb the load ended 1 s before the last repair, so the test failed without judging anything. Each of its six repairs took 5.3 to 6 s, most of it until the server no longer counted as slow. The change followed that failure. | As strict for the promises. The 110 s had also bounded the sum of the repairs, which may now take 10 s more. |

## tls-cost

The target was 0.65 of commit 90693ca's server CPU per segment with TLS, and 0.36 of SeaweedFS without it. **Both were missed:** the second round ended at 0.80 and 0.41.
The first, which the next sections describe, ended at 0.84 and 0.45 (20.2, 18.9 and 20.0 ms against 43.9, 48.4 and 43.9), and at 0.56 of commit 5ad7c24.
It reduced the bytes on the links from 27.0 to 23.1 MB per segment.

### Second round

A profile of abf0b7b (family 26) had 34.7 ms: AES-GCM 9.0, TCP 9.7, copies 1.7 and checksums 1.0; etcd took 4.4 with its share of TCP. After the first four changes below it had 30.0, of which 17.1 send, receive, seal and open objects.
That is the roofline with these hops and this cipher: 0.40 of 90693ca's 42.5 ms there. The target leaves 10.5 ms for the rest, which takes 13.0 in a flat profile.
No change removed bytes: the links carry 23.4 MB per segment (90693ca: 27.7), and the servers send about 35 Mbit/s per channel.

Four runs of one binary gave 34 to 44 ms on the busy machine. So a scratch build switched each change on and off every 400 ms, by a hash of the wall clock, in all servers at once.
A regression of each slot's CPU time on the switches and the bytes, over three or four runs, has a standard error of 0.2 to 0.3 ms.

| Change | ms per segment | Decision |
| --- | --- | --- |
| Commits and heartbeats of all servers at the same instants | -1.9 | Kept. With 1,000 channels and 0.1% payloads it saves 6%, but a source's save takes 83 instead of 77 ms (p99 179 instead of 159). |
| A brief peak gets two processors for 1 s, instead of five for 10 s | Two cost 1.9 and 2.4 more than one, and four 4.3 | Kept; the rule itself was not timed. A trace showed servers with four processors for much of a run, which fits the two modes. |
| The client's calls confirm the etcd member | -0.5 | Kept |
| An exact `SO_RCVLOWAT`, set only before a wait | -0.2, within the error | Kept |
| Seven TLS records per write instead of eight, which needed a third packet | -0.2 and -0.3 | Kept |
| 2 MiB are synced without waiting for the interval | +0.3, twice | Kept: a source's save took 82 instead of 99 ms. A series on a disturbed disk showed no gain. |
| Huge pages for the heap | -3% and -5% without TLS | Kept. One server's pages were collapsed during a run and compared with the other two. Those of the code gained nothing. |
| Reads of 512 KiB; writes of 512 KiB; `TCP_CORK` | -0.3; +0.1; +0.7 | Dropped |
| Peer writes of 256 KiB; of 1 MiB; opening records from a staging buffer | +0.4; +0.2; +0.4 | Dropped |
| Low watermark of at most 256 KiB; 4 MiB; Reno instead of BBR | +0.9; 0; +0.9 | Dropped |
| Workers use a low watermark; cork their uploads; align their heartbeats | -0.1; -0.1; 0 | Dropped |
| All periodic loops aligned; a scheduler tick of 20 ms; no checksum at the second holder | +0.2; -0.2; +0.1 | Dropped |
| Disk commits every 40 ms; every 50 ms, before etcd's; without a limit on their size | -0.5; -0.3; -0.6 | Dropped: they cost latency. |
| Disk writes hand their processor over at once | +0.5, 0 and +0.4 | Dropped |

Go 1.27.3 has no VAES code for GCM either, and the two AEGIS modules that I asked for were not available. Nearly all runs on two 8-core machines failed, probably because their disks were too small.

| Series | 90693ca, ms | New commit | ms | Ratio | `source_publish_ms_p99`, old | New |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 35.0, 42.2, 51.2, 50.7 | With the first, third and fourth change | 29.5, 39.0, 39.1, 31.3 | 0.76 | 216, 157, 160, 160 | 154, 195, 216, 172 |
| 6 | 41.6, 40.4, 44.4, 39.9 | All seven | 29.7, 29.9, 30.5, 32.1 | 0.74 | **776**, 159, 155, 143 | **924**, **792**, **280**, **733** |
| 7, new first | 36.9, 56.6, 45.8, 43.9 | d83ebac | 28.9, 28.6, 33.9, 35.0 | 0.70 | **621**, 265, **930**, **929** | **645**, 144, **1,910**, 218 |
| 8 | 40.9, 38.3, 43.6 | 08c15cb | 29.6, 33.7, 32.8 | 0.80 | **638**, 154, **382** | **707**, 176, 173 |

No run had a violation. The host was short of CPU time in the second and third old run of series 7, which flatters its ratio. I do not know whether series 8 is worse by noise or by later commits.

**The sources' p99 follows the disk.** In the bold runs, and only there, its mean write time rose from 0.4 ms to between 5 and 38 ms, after 28 s or more. Both commits write 18 GB, and both are affected.
In the other runs the medians are 159 ms for 90693ca and 175 ms for the new code, so about 15 ms of regression remain.

Without TLS, d83ebac or a commit just after it took 19.7, 20.4, 19.7 and 19.4 ms against SeaweedFS's 43.6, 46.9, 48.1 and 56.6, beside other load. Two shorter runs took 16.3 and 22.1 against 46.6 and 41.8.
The series on 08c15cb is invalid, because another benchmark shared its cores: one run had 130 violations (the first a late listing), and the others took 26.1 and 26.2 ms against 53 to 61. Commit 5ad7c24 was not measured again.

`make bench-edge` at 110,000 requests/s alternated abf0b7b, which passed three times, and 86aa098, which passed twice and once answered only 104,700 while its vCPUs waited 55 s for the host.
The servers took 6.1, 6.1 and 5.8 against 5.7 and 4.9 ms per segment, with a sources' p99 of 320, 205 and 214 against 290 and 301 ms, and 1.5 against 2.0 GB of memory.

Open: a server at a steady 1.3 cores now has two processors instead of four, and one such server was drained after an election. Commit 4b69e60 restores its headroom, but is unmeasured, so 5391d78 reverts it.

### Commit 025e716 against 5ad7c24

The scenario `cost.yaml` above, with TLS, alternating on an idle 32 vCPU VM. All six runs were valid and had no violation.

| Commit | CPU ms per segment | `capacity_share` | `append_interval_ms_max` | 720p60 `publish_ms_p99` | `source_publish_ms_p99` |
| --- | --- | --- | --- | --- | --- |
| 5ad7c24 | 61.6; 58.3; 62.2 | 1.000; 1.000; 1.000 | 6,500; 6,245; 6,918 | 6,063; 5,237; 6,305 | 625; 85; 84 |
| 025e716 | 28.4; 30.3; 34.2 | 1.000; 1.000; 0.965 | 4,291; 6,008; 4,953 | 3,864; 4,718; 4,393 | 189; 742; 844 |

The ratio of the medians is 0.49. The sources' p99 is worse again, 742 against 85 ms; the disk's latency was not recorded.
The last run counted 463 segments instead of 480, of which none was shed or missed. The cause was not traced.

## virtual-time

The first 1,000 schedules took 5 min 44 s in 12 processes on a busy machine. None violated a promise. Nine missed a stricter limit: seven had 160p30 gaps on channels whose owner had not failed,
seed 299 had a viewer's stall of 2.2 s, and seed 108 a source of 3.5 s. `TestOneFault` failed once with five such gaps, after a partition from the peers.

### Tracing the rare failures

Most failing seeds pass when repeated; 470 and 108 passed 14 of 14 times. So I built the tests with a `go build -overlay` that prints every assignment, upload and join, ran thousands of schedules, and kept the failures' output.

| Symptom | Cause | Change |
| --- | --- | --- |
| Seed 299: gaps 3.5 s after the save, then a stall on the source as fallback | A server has no clock samples from its own outage. As a successor it dated those saves at the outage's start. | It merges the controller's samples after each outage, as it already did at its start. |
| Seed 364: a stall | A held request's server lost power, and returned between two probes. The modelled viewer waited 10 s. | The load tool has the edge's timeout. |

After these two, 30 of 5,739 schedules failed:

| Schedules | Cause | Change |
| --- | --- | --- |
| 18 | The lowest rendition was in a bundle that ended shortly before the deadline, or never. Its server then failed, and a worker needs up to 1.5 s to notice. All renditions were lost together, so some viewers stalled on the source. | While a quarter of the slots are free, it is hedged if its bundle ends within `urgent_time` of the deadline. |
| 3 | After a failover, one server was left with one to four workers for up to 10 s. A slice that a worker sends again, just after being assigned the same one, was measured as encoded in milliseconds. I infer that this made one worker count as many. | An encode that is longer than its assignment is old measures nothing. That replaces the list of held bundles. |
| 3 | A server that was cut off from etcd alone kept workers and viewers for 2.5 s. | Probes accuse a silent server. |
| 3 | A slice was forwarded to a delegate that had just failed, and waited 8 s. | A change of the view ends the request. |
| 3 | The end of a worker's session, or a viewer's refusal, waited on a slow link. | Both connections are reset. |

With all five, 1 of 4,319 schedules failed: a link that was only just too slow took 1.3 s to be accused and 2.7 s to tell its server, with a pool of one worker. I did not measure the five apart.
`TestOneFault` passed 50 seeds, and `TestSmallPoolLosesItsServer` 120. The earlier failure of the first fits the second row; it did not recur, so that is inferred.

`TestFailuresOfTheDelegate` failed in 2 of 20 cases on c46610b, with stalls of 0.7 and 0.2 s and no missed entry. **Their cause is unknown.** A viewer that has just started has about 1 s of buffer, which would fit.
Its load in virtual time found another fault: after a partition, TCP delivered a closed connection's delegations 13 s late, and the old jobs took the only worker. Such connections are now reset.
Before, 14 of 23 runs had 160p30 gaps, and afterwards none of 26. Another 7 and 4 runs hung; the one that I read had stopped virtual time on a mutex of HTTP/2.

The hedge costs little. In eleven simulated scenarios, attempts per segment rose by at most 0.02, and `capacity_share` moved by -0.0003 to +0.0014. It was not measured with FFmpeg.

The search was then repeated with a slightly wider pattern. Half was not reached.

| Named constants | Release 0.2.3 | abf0b7b | After merging |
| --- | --- | --- | --- |
| By the second row's rule | 247 | 232 | 182 |
| Also those that derive from another such constant | 262 | 275 | 224 |

About 40 of the removed names were aliases of a base interval with the same meaning, and were only inlined. The mechanisms that are gone are the registry's read barrier,
two of three backoffs, a leader's own resignation for a slow disk, the timeout of a confirmation, and two unused options of the scheduler. A small pool's delegate stays.
