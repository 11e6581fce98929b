package scheduler

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// addChannel returns a fixture for another channel of the same scheduler and ladder.
func (f *streamFixture) addChannel(id channel.ID, rank job.Rank) *streamFixture {
	return &streamFixture{fixture: f.fixture, feed: job.Feed{SegmentID: job.SegmentID{Channel: id}, Epoch: 1, Outputs: f.feed.Outputs, IsProtected: rank.IsProtected, Rank: rank}}
}

// listReservedRenditions returns, by channel, the renditions for which the workers are reserved.
func (f *streamFixture) listReservedRenditions() map[channel.ID]job.RenditionSet {
	renditions := map[channel.ID]job.RenditionSet{}
	for _, st := range f.streams {
		if st.reserved != 0 {
			renditions[st.Channel] |= st.reserved
		}
	}
	return renditions
}

func TestLowestStreamOfAHigherRankTakesAFullWorker(t *testing.T) {
	for name, test := range map[string]struct {
		rank            job.Rank
		expectedChannel channel.ID
	}{
		"protected":      {job.Rank{IsProtected: true}, 2},
		"priority":       {job.Rank{Priority: 2}, 2},
		"viewers":        {job.Rank{Priority: 1, Viewers: 11}, 2},
		"lower priority": {job.Rank{Viewers: 1000}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStreamFixture(t, 1, 0.6).addChannel(1, job.Rank{Priority: 1, Viewers: 10})
			f.requireStart(f.savePart(), job.LowestRendition, 0)
			f.addChannel(2, test.rank).savePart()
			f.advance(2 * sweepInterval)
			require.Equal(t, map[channel.ID]job.RenditionSet{test.expectedChannel: job.LowestRendition}, f.listReservedRenditions())
		})
	}
}

func TestStreamTakesTheShareOfARenditionThatIsShedBeforeIt(t *testing.T) {
	for name, test := range map[string]struct {
		first, second job.Rank
		expected      map[channel.ID]job.RenditionSet
	}{
		"lowest before protected":      {job.Rank{IsProtected: true}, job.Rank{}, map[channel.ID]job.RenditionSet{1: 0b01, 2: 0b01}},
		"protected before unprotected": {job.Rank{Priority: 9}, job.Rank{IsProtected: true}, map[channel.ID]job.RenditionSet{1: 0b01, 2: 0b11}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStreamFixture(t, 1, 0.15, 0.6).addChannel(1, test.first)
			if test.first.IsProtected {
				f.feed.Outputs = []media.Output{f.feed.Outputs[0], {Width: 0.75 * unitSpeed / 20, Height: 1, FrameDivisor: 1}}
			}
			f.requireStart(f.savePart(), 0b11, 0)
			f.addChannel(2, test.second).savePart()
			require.Equal(t, test.expected, f.listReservedRenditions())
		})
	}
}

func TestLowestStreamPreemptsABundleOfAHigherRendition(t *testing.T) {
	f := newStreamFixture(t, 1, 0.9)
	bundle := f.addJob(1, 3*time.Second, 10*time.Second)
	f.requireAssignment(f.takeActions(), 1, bundle)
	actions := f.savePart()
	require.Contains(t, summarizeActions(actions), step{ActionCancel, 1, bundle})
	f.requireStart(actions, job.LowestRendition, 0)
}

func TestLowestJobPreemptsAStreamOfAHigherRendition(t *testing.T) {
	f := newStreamFixture(t, 1, 0.1, 0.7)
	started := f.requireStart(f.savePart(), 0b11, 0)
	bundle := f.addJob(0, 200*time.Millisecond, f.tuning.UrgentTime+f.leaseDuration+testPartDuration/2)
	require.Empty(t, f.takeActions(), "the stream leaves too little of the core")
	actions := f.advance(testPartDuration)
	require.Contains(t, summarizeActions(actions), step{ActionAssign, 1, bundle})
	require.Equal(t, 1, f.streams[started.Stream.ID].EndIndex)
	f.RecordStreamPart(f.time, started.Stream.ID, testPartDuration*4/5)
	f.requireStart(f.savePart(), job.LowestRendition, 1)
}

func TestWorkerThatSlowsDownKeepsTheStreamsOfTheHighestRanks(t *testing.T) {
	f := newStreamFixture(t, 1, 0.3)
	var channels []*streamFixture
	var streams []job.Stream
	for _, viewers := range []int{2, 3, 1} {
		channels = append(channels, f.addChannel(channel.ID(viewers), job.Rank{Viewers: viewers}))
		streams = append(streams, f.requireStart(channels[len(channels)-1].savePart(), job.LowestRendition, 0).Stream)
	}
	// At 40% of its speed, each of three parts takes 1,125 ms, and only one stream fits.
	for range 2 {
		f.advance(testPartDuration)
		for _, c := range channels {
			c.savePart()
		}
	}
	f.advance(testPartDuration / 2)
	for _, started := range slices.Backward(streams) {
		f.RecordStreamPart(f.time, started.ID, 1125*time.Millisecond)
	}
	reserved := f.listReservedRenditions()
	require.Contains(t, reserved, channel.ID(3))
	require.NotContains(t, reserved, channel.ID(1))
}

func TestLowestJobOfAProtectedChannelPreemptsALowestStream(t *testing.T) {
	f := newStreamFixture(t, 1, 0.9)
	f.requireStart(f.savePart(), job.LowestRendition, 0)
	j := f.newJob(0, time.Second, media.TargetDuration)
	j.IsProtected = true
	f.AddJob(f.time, j)
	require.Contains(t, summarizeActions(f.advance(testPartDuration)), step{ActionAssign, 1, job.NewBundle(j.ID)})
}

// runLowestJobBesideStream reports whether a job of the default rank gets the only slot from a stream of streamRank.
func runLowestJobBesideStream(t *testing.T, streamRank job.Rank) (isAssigned bool) {
	f := newStreamFixture(t, 1, 0.9).addChannel(2, streamRank)
	f.requireStart(f.savePart(), job.LowestRendition, 0)
	bundle := f.addJob(0, time.Second, media.TargetDuration)
	var actions []step
	for range media.TargetDuration / testPartDuration {
		for id := range f.streams {
			f.RecordStreamPart(f.time, id, testPartDuration*9/10)
		}
		actions = append(actions, summarizeActions(slices.Concat(f.advance(testPartDuration), f.savePart()))...)
	}
	return slices.Contains(actions, step{ActionAssign, 1, bundle})
}

func TestLowestJobPreemptsALowestStreamOfALowerRank(t *testing.T) {
	require.True(t, runLowestJobBesideStream(t, job.Rank{Priority: -1}))
}

func TestLowestJobLeavesALowestStreamOfAHigherRank(t *testing.T) {
	require.False(t, runLowestJobBesideStream(t, job.Rank{Priority: 1}))
}

// Workers deliver at random times with arbitrary busy times, fail, and change their slots.
func TestRandomStreamEventsLeaveNoLoadBehind(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := newStreamFixture(t, 1, 0.2, 0.3, 0.9)
		for id := range WorkerID(random.IntN(2 * maxExhaustiveCount)) {
			f.AddWorker(f.time, Worker{ID: 2 + id, Pool: "test", Slots: 1 + random.IntN(4), CanStream: true})
			f.heartbeats[2+id] = nil
		}
		var channels []*streamFixture
		for id := range channel.ID(3 * len(f.workers)) {
			channels = append(channels, f.addChannel(1000+id, job.Rank{IsProtected: random.IntN(5) == 0, Viewers: random.IntN(5)}))
		}
		for range 1500 {
			switch ids, worker := slices.Sorted(maps.Keys(f.streams)), WorkerID(1+random.IntN(len(f.workers))); {
			case random.IntN(3) == 0 || len(ids) == 0:
				channels[random.IntN(len(channels))].savePart()
			case random.IntN(30) == 0:
				f.SetSlots(f.time, worker, random.IntN(5))
			case random.IntN(25) == 0:
				f.FailStream(f.time, ids[random.IntN(len(ids))], FailureWorker)
			case random.IntN(20) == 0:
				f.addJob(random.IntN(2), time.Second, media.TargetDuration)
			default:
				f.RecordStreamPart(f.time, ids[random.IntN(len(ids))], time.Duration(random.Int64N(int64(2*time.Second)))-testPartDuration)
			}
			load := f.GetLoad(f.time)
			require.True(t, load.Capacity >= 0 && load.Capacity < math.Inf(1), "seed %d has capacity %v", seed, load.Capacity)
		}
		f.advance(time.Minute)
		require.Empty(t, f.streams, "seed %d", seed)
		require.Empty(t, f.feedList, "seed %d", seed)
		for _, w := range f.workers {
			require.Zero(t, w.streamLoad, "seed %d", seed)
		}
	}
}
