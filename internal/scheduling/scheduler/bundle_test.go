package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

const (
	fullLadder    job.RenditionSet = 0b1111
	ladderTimeout                  = 6 * time.Second
)

// newLadderFixture has workers whose slots each need the given time for a whole default ladder.
func newLadderFixture(t testing.TB, costs Costs, slots int, ladderTimes ...time.Duration) *fixture {
	f := newFixture(t)
	f.model = newCostModel(costs)
	f.model.learnTypicalSpeed(initialSpeed)
	for index, ladderTime := range ladderTimes {
		f.addWorker(WorkerID(index+1), slots)
		w := f.workers[index]
		w.provenSpeed = maxSpeed
		f.recordSpeed(w, unitWork/ladderTime.Seconds(), speedWindow)
		f.updateWorker(w)
	}
	return f
}

// addLadder adds the jobs of a 1080p60 segment with a keyframe every keyframeDistance frames.
func (f *fixture) addLadder(keyframeDistance int, timeout time.Duration, isProtected bool) job.SegmentID {
	f.lastChannel++
	info := media.SegmentInfo{Format: media.Format{Width: 1920, Height: 1080, FrameRate: 60}, Duration: media.TargetDuration, FrameCount: 240}
	info.Keyframes = media.SelectKeyframes(info.FrameCount, func(index int) bool { return index%keyframeDistance == 0 })
	id := job.SegmentID{Channel: f.lastChannel}
	for rendition, output := range media.NewDefaultLadder().Fit(info.Format) {
		f.AddJob(f.time, job.Job{ID: id.GetJob(rendition), Info: info, Output: output, IsProtected: isProtected, Deadline: f.time + timeout})
	}
	return id
}

func listSlices(actions []Action) (assigned []media.Slice) {
	for _, action := range actions {
		if action.Kind == ActionAssign {
			assigned = append(assigned, action.Bundle.Slice)
		}
	}
	return assigned
}

func TestSlicesFitTheirWorkers(t *testing.T) {
	for name, testCase := range map[string]struct {
		ladderTimes []time.Duration
		expected    []media.Slice
	}{
		"a fast worker takes the whole segment": {[]time.Duration{3 * time.Second, 3 * time.Second}, []media.Slice{{End: 8}}},
		"two divide it at the keyframe":         {[]time.Duration{5 * time.Second, 5 * time.Second}, []media.Slice{{End: 4}, {Start: 4, End: 8}}},
		"slow ones take less": {
			[]time.Duration{12 * time.Second, 5 * time.Second, 12 * time.Second}, []media.Slice{{End: 4}, {Start: 4, End: 6}, {Start: 6, End: 8}},
		},
	} {
		f := newLadderFixture(t, NewPixelCosts(), 1, testCase.ladderTimes...)
		f.addLadder(120, ladderTimeout, false)
		actions := f.takeActions()
		require.Equal(t, testCase.expected, listSlices(actions), name)
		require.False(t, slices.ContainsFunc(actions, func(a Action) bool { return a.Bundle.Renditions != fullLadder }), name)
	}
}

func TestThreadsReplaceSlicesThatWouldDecodeMuchTwice(t *testing.T) {
	costs := NewCodecCosts()
	costs[decodeIndex] *= 4
	for keyframeDistance, expectedThreads := range map[int]int{120: 1, 240: 2} {
		f := newLadderFixture(t, costs, 4, 6*time.Second)
		f.addLadder(keyframeDistance, ladderTimeout, false)
		actions := f.takeActions()
		require.Equal(t, expectedThreads, actions[0].Threads)
		require.Len(t, actions, 2/expectedThreads)
		require.Equal(t, 2, f.GetLoad(f.time).BusySlotCount)
	}
}

func TestSaturatedWorkerGetsThreadsOnSlotsThatAreFreeTogether(t *testing.T) {
	costs := NewCodecCosts()
	costs[decodeIndex] *= 4
	f := newLadderFixture(t, costs, 2, 6*time.Second)
	f.addLadder(240, ladderTimeout, false)
	first := f.takeActions()[0]
	require.Equal(t, 2, first.Threads)
	for f.available.workerCount == 0 && f.time < time.Minute {
		f.heartbeats[1] = []Progress{{first.Bundle, (f.time + TickInterval).Seconds() * speedups[2] / 6}}
		require.Empty(t, f.advance(TickInterval))
	}
	f.addLadder(240, ladderTimeout, false)
	actions := f.takeActions()
	require.Equal(t, encoding, f.workers[0].attempts[0].phase, "the next bundle is assigned ahead")
	require.Equal(t, 2, actions[0].Threads)
	require.Equal(t, wholeSegment, actions[0].Bundle.Slice)
}

func TestOnlyTheLostSliceIsRetriedInShorterSlices(t *testing.T) {
	f := newLadderFixture(t, NewPixelCosts(), 1, slices.Repeat([]time.Duration{5 * time.Second}, 4)...)
	f.addLadder(120, ladderTimeout, false)
	first := f.takeActions()
	f.advance(2500 * time.Millisecond)
	require.Empty(t, f.RecordDelivery(f.time, first[0].Worker, first[0].Bundle, 2500*time.Millisecond))
	f.RemoveWorker(f.time, first[1].Worker)
	retries := f.takeActions()
	require.Equal(t, []media.Slice{{Start: 4, End: 6}, {Start: 6, End: 8}}, listSlices(retries))

	require.Empty(t, f.RecordDelivery(f.time, retries[0].Worker, retries[0].Bundle, time.Second))
	completed := f.RecordDelivery(f.time, 0, first[1].Bundle, time.Second)
	require.Len(t, completed, 4, "the lost worker's slice still counts")
	require.Equal(t, []media.Slice{{End: 4}, {Start: 4, End: 8}}, completed[3].Slices)
	require.Equal(t, []step{{ActionCancel, retries[1].Worker, retries[1].Bundle}}, summarizeActions(f.takeActions()))
}

func TestShortfallLeavesTheHighestRenditionsOutOfTheBundles(t *testing.T) {
	f := newLadderFixture(t, NewPixelCosts(), 1, 3*time.Second)
	ordinary, protected := f.addLadder(120, ladderTimeout, false), f.addLadder(120, ladderTimeout, true)
	actions := f.advance(TickInterval)
	require.Equal(t, job.Bundle{SegmentID: ordinary, Renditions: 0b0111, Slice: wholeSegment}, actions[0].Bundle)
	require.Zero(t, f.segments[protected].deferred)
}

func TestLowestRenditionRunsAloneNearItsDeadline(t *testing.T) {
	f := newLadderFixture(t, NewCodecCosts(), 1, 3*time.Second, 3*time.Second)
	f.addLadder(120, f.tuning.UrgentTime-TickInterval, false)
	actions := f.takeActions()
	require.Equal(t, job.LowestRendition, actions[0].Bundle.Renditions)
	require.False(t, actions[1].Bundle.Renditions.Contains(0))
}

func TestInputErrorOfABundleRejectsOnlyTheJobThatFailsAlone(t *testing.T) {
	f := newLadderFixture(t, NewPixelCosts(), 4, time.Second)
	id := f.addLadder(120, ladderTimeout, false)
	f.FailAttempt(f.time, 1, f.takeActions()[0].Bundle, FailureInput)
	require.Len(t, f.takeActions(), 4)
	f.FailAttempt(f.time, 1, job.NewBundle(id.GetJob(3)), FailureInput)
	require.Equal(t, []step{{kind: ActionRejectInput, bundle: job.NewBundle(id.GetJob(3))}}, summarizeActions(f.takeActions()))
	require.Equal(t, 3, f.GetLoad(f.time).OpenJobCount)
}

func TestDiscardedDeliveryIsRetried(t *testing.T) {
	f := newLadderFixture(t, NewPixelCosts(), 1, time.Second)
	id := f.addLadder(120, ladderTimeout, false)
	require.Len(t, f.RecordDelivery(f.time, 1, f.takeActions()[0].Bundle, time.Second), 4)
	require.Empty(t, f.advance(time.Second))
	f.DiscardDelivery(f.time, id.GetJob(2), wholeSegment)
	f.requireAssignment(f.takeActions(), 1, job.NewBundle(id.GetJob(2)))
}

func TestTilingSkipsOverlappingSlices(t *testing.T) {
	available := []media.Slice{{End: 5}, {End: 3}, {Start: 3, End: 6}}
	require.Equal(t, partSet(0b1100_0000), findTiling(wholeSegment, available).missing)
	complete := findTiling(wholeSegment, append(available, media.Slice{Start: 5, End: 8}))
	require.Zero(t, complete.missing)
	require.Equal(t, []media.Slice{{End: 5}, {Start: 5, End: 8}}, complete.listSlices())
}

func TestDecodeAndEncodeCostsAreLearnedFromBundles(t *testing.T) {
	f := newLadderFixture(t, NewPixelCosts(), 1)
	g, actual := f.segments[f.addLadder(120, ladderTimeout, false)], newCostModel(NewCodecCosts()).costs
	var previous encodeSample
	for index := range 300 {
		sample := encodeSample{usage: g.measureUsage(fullLadder>>(index%4), []media.Slice{{End: 8}, {End: 4}, {Start: 3, End: 4}}[index%3])}
		sample.seconds = actual.computeWork(&sample.usage) / 40e6
		f.model.learnCosts(&previous, &sample)
		previous = sample
	}
	outputs := media.NewDefaultLadder().Fit(g.info.Format)
	require.InEpsilonSlice(t, actual.EstimateWork(nil, *g.info, outputs), f.model.costs.EstimateWork(nil, *g.info, outputs), 0.1)
}

func TestGainOfThreadsIsLearned(t *testing.T) {
	m, actual := newCostModel(NewCodecCosts()), [...]float64{1, 1, 1.3, 2.9, 3.6}
	var previous encodeSample
	for index := range 2000 {
		threads := index%MaxThreadCount + 1
		sample := encodeSample{usage: unitUsage, threads: threads, seconds: 8 / actual[threads] * m.speedups[threads]}
		m.learnSpeedups(&previous, &sample)
		previous = sample
	}
	require.InEpsilonSlice(t, actual[:], m.speedups[:], 0.03)
}

func TestExpensiveChannelDoesNotLookLikeASlowWorker(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1)
	for index := range 200 {
		j := f.newJob(0, 500*time.Millisecond, timeout)
		j.ID.Channel, j.ID.Sequence = j.ID.Channel%2+1000, int64(index)
		encodeTime := []time.Duration{250 * time.Millisecond, time.Second}[j.ID.Channel%2]
		f.AddJob(f.time, j)
		f.advance(encodeTime + TickInterval)
		f.deliverResult(1, job.NewBundle(j.ID), encodeTime)
	}
	require.InEpsilon(t, 4, f.model.contents[1001].factor/f.model.contents[1000].factor, 0.2)
}
