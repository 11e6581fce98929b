# The discarded branch after release 0.3.0

## Problem

A branch from abf0b7b mixed speed work and features with bug fixes. CI refused it when [virtual time stopped](bugs/virtual-time-stops.md) in one test, and none of its commits is on main.

## Decision

Its bug fixes were taken over one by one for release 0.3.1, each with a file in `bugs/`. Release 0.4.0 built some of the rest again, from the measurements.
Those measurements stay, in a section "The discarded branch" of each entry below. They do not describe the product.

| Entry | What the branch tried | In release 0.4.0 |
| --- | --- | --- |
| [placement](placement.md#the-discarded-branch) | Shards by load and weight; a budget for inputs | Built again, with weights that also steer copies, workers and viewers |
| [scaling](scaling.md#the-discarded-branch) | Fewer packets; ten times the peak; links 73% full | [Linear heartbeats](heartbeats-and-failover.md), and [one state per server](server-state.md) against its cascade of slow verdicts |
| [tls-cost](tls-cost.md#the-discarded-branch) | Seven changes to the CPU time with TLS | [Three of them](server-cost.md#changes) |
| [shedding](shedding.md#the-discarded-branch) | A trend, and one detector of swings | [A budget that looks ahead](storms.md) |
| [borrowed-capacity](borrowed-capacity.md#the-discarded-branch) | The overhead of starting FFmpeg | [A resident encoder](resident-encoder.md) |
| [input-repair](input-repair.md#the-discarded-branch) | Realigning tracks by their peak skew | Replaced by [the timeline model](timeline-model.md) |

The others are [bundles-and-slices](bundles-and-slices.md#the-discarded-branch), [guest-worker](guest-worker.md#the-discarded-branch), [health-signal](health-signal.md#the-discarded-branch),
[picture-verification](picture-verification.md#the-discarded-branch), [players](players.md#the-discarded-branch), [checker](checker.md#the-discarded-branch), [virtual-time](virtual-time.md#the-discarded-branch),
[independent-check](independent-check.md#the-discarded-branch), [flaky-tests](flaky-tests.md#the-discarded-branch) and [test-changes](test-changes.md#the-discarded-branch).
