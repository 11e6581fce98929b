# Following a worker's speed by its progress

## The problem

A speed was learned only when an encode ended, and capacity over 10 s of deliveries. In `busy-lenders.yaml`, slowed workers got full bundles for another 2 to 4 s and had them aborted.
Afterwards their lost time kept the capacity low: it took 20 s to return from 42 to 66 (10⁹ of work per second, one server with 1,000 channels).

## The design

Each heartbeat already has the progress of every encode. If all of a worker's encodes are over 30% off its speed for two heartbeats, its speed, capacity and predictions change at once.

- The attempts that span the step measure nothing, and bring no penalty. That holds at most once in 4 s, and not for an encode without progress.
- No step exceeds the worker's highest measured speed, and no capacity the highest that it has delivered.
- Each pool learns how uneven its progress usually is, and a step must be 2.5 times that. With very uneven progress the rule turns itself off.

The capacity now follows within a second, both ways. On one server with 1,000 channels and 76 s, `capacity_share` rose from 0.823 to 0.884, and the gaps in 160p30 fell from 35 to 3.
In 100 runs of `TestLowestRenditionSurvivesTheLossOfMostCodecCapacity`'s scenario they fell from 13 to 3. With `encode_noise=0.15` the rule alone gains 0.6 points on [the seeds](cheap-matching.md), and 2.4 on `busy-lenders`.

## What failed

- **The first version was worse on real servers**: seed 13 had 0.868, against 0.999 in the simulator. A real worker sends a heartbeat at every change of an attempt, and its progress moves in steps.
  Over 20 ms that looked like four times the speed. Intervals under 200 ms are now summed, and the same run has 0.998. The attempts' own predictions had the same flaw on workers with many slots, and now decay by time.
- Workers with false slots got their hidden queues excused: 5 of 16 runs had a gap in 160p30, against none. An encode without progress is no longer excused.
- Counting only attempts that had first kept their pace should have separated a wrong cost from a slow host. It lost 0.8 points, and more than doubled the gaps of `lowest-only`.
