# Checking the promises from outside, while the run proceeds

## Problem

A 30-minute run at 30,000 channels has about 70 million playlist responses, too many to keep and
check afterwards. Events also reach the recorder out of order, and every observation is late by an
unknown amount. A checker that reports a slow client as a late server will be ignored; one that
grants a fixed tolerance everywhere hides real violations.

## Options

Only the chosen designs were built. The others were rejected by argument and have no numbers.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Order of responses | A general linearizability search: it needs the whole history. | A log only grows, so two times per entry suffice: the earliest end of a response with it, and the latest start of one without it. The test is the same in whichever order they are recorded. |
| Lateness | First sighting minus upload: it blames the server for the polling interval. | A violation needs evidence of absence after the limit. Cases without evidence are counted as inconclusive. |
| Blocking reloads | Evidence from request starts alone: a server could hold a request for ever and never be late. | A request that a healthy server holds or refuses is evidence too. |
| Events out of order | Sorting them in a buffer: it holds every body for the length of the buffer. | Parse at once, keep hashes, and combine events 30 s after a segment's first one. |
| Shed order across channels | Excusing conflicts near any observed change: a server that sheds at random changes all the time, and would always be excused. | Limits on how long a conflict lasts, from 500 ms buckets that merge across processes. |

## What failed

The first version took every slow response as a held request, less 500 ms for delivery. The test
that delays requests, responses and recording by up to 900 ms each gave a false `result_delayed` in
a valid history. A complete answer to a request that doesn't block is exact evidence by itself, so
only blocking and failed requests now count as held. With that change all 20 seeds pass.

## Cost

`go test -bench Record -benchtime 1x -count 3 -cpu 1 ./internal/checker` checks a modelled history
of 3,000 channels, 20 segments and three renditions, with each playlist read every 4 s. It took
2.9, 3.3 and 3.2 µs per event, settling and garbage collection included (one core of a 32 vCPU AMD
EPYC VM, shared with other load). That is about 300,000 events per second per core, so it was not optimized.

## The discarded branch

This section describes [code that was not merged](discarded-branch.md); "now" means on that branch.

### Refused results that were listed

A collapsed run at ten times the peak had 378 `object_wrong`: a listed result whose only known uploads were answered with 202 or 410.

My first guess was a former owner's refusal. 19 runs in virtual time with up to six faults at once had no such case, nor had four real runs on starved servers.

The checker was wrong. A worker whose session ends sends its slice again, and rightly gets 410 once the job is complete. The 201 went to another worker, whose events pass
through the coordinator, and the checker judged 30 s after the segment's first event, whether they had come or not. With that exchange slowed from 0.25 s to 25 s, a healthy
cluster of 1,000 channels gave 951 such violations and no other. The rule now waits for the end of the run, and the same experiment gave none, though on newer servers.
The collapsed run's history is gone, so it is an inference that its saturated load machines delayed the exchange that long.
