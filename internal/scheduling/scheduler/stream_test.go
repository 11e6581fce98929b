package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

const testPartDuration, testPartCount, testGOPPartCount = 500 * time.Millisecond, 8, 4

// streamFixture feeds the segments of one channel to workers that can stream.
type streamFixture struct {
	*fixture
	feed job.Feed
}

// newStreamFixture has one rendition for each load, which is in slots of speed 1.
func newStreamFixture(t *testing.T, workerCount int, loads ...float64) *streamFixture {
	f := &streamFixture{fixture: newFixture(t)}
	f.addMeasuredWorkers(slices.Repeat([]float64{1}, workerCount)...)
	for _, w := range f.workers {
		w.canStream = true
	}
	f.feed.Channel, f.feed.Epoch = 1000, 1
	for _, load := range loads {
		f.feed.Outputs = append(f.feed.Outputs, media.Output{Width: int(load * unitSpeed / 20), Height: 1, FrameDivisor: 1})
	}
	return f
}

// savePart returns the actions of the following tick.
func (f *streamFixture) savePart() []Action {
	if f.feed.IsComplete {
		f.feed.Sequence, f.feed.Parts, f.feed.Deadlines, f.feed.Info = f.feed.Sequence+1, nil, nil, media.SegmentInfo{}
	}
	info := &f.feed.Info
	if len(f.feed.Parts) == testGOPPartCount {
		info.Keyframes[0] = uint16(info.FrameCount)
	}
	info.FrameRate, info.Duration, info.FrameCount = 20, info.Duration+testPartDuration, info.FrameCount+10
	f.feed.Parts = append(f.feed.Parts, media.Part{Duration: testPartDuration})
	f.feed.Deadlines = append(f.feed.Deadlines, f.time+job.PartResultTimeout+f.feed.Extension)
	f.feed.IsComplete = len(f.feed.Parts) == testPartCount
	f.FeedSegment(f.time, f.feed)
	return f.advance(TickInterval)
}

func (f *streamFixture) requireStart(actions []Action, renditions job.RenditionSet, firstIndex int) Action {
	f.t.Helper()
	actions = slices.DeleteFunc(slices.Clone(actions), func(action Action) bool { return action.Kind != ActionStartStream })
	require.Len(f.t, actions, 1)
	require.Equal(f.t, []int{int(renditions), firstIndex}, []int{int(actions[0].Stream.Renditions), actions[0].Stream.FirstIndex})
	return actions[0]
}

// streamParts saves count parts in real time, and delivers the one before each.
func (f *streamFixture) streamParts(stream job.Stream, count int) {
	f.t.Helper()
	for range count {
		require.Empty(f.t, append(f.advance(testPartDuration-TickInterval), f.savePart()...))
		require.Equal(f.t, stream.Renditions, f.RecordStreamPart(f.time, stream.ID, testPartDuration*3/10))
	}
}

func TestOneStreamTakesTheLadderAndKeepsItsWorkerForTheNextSegment(t *testing.T) {
	f := newStreamFixture(t, 3, 0.1, 0.2)
	first := f.requireStart(f.savePart(), 0b11, 0)
	require.InDelta(t, 0.3, f.streams[first.Stream.ID].worker.streamLoad, 0.05, "a stream counts with the share that it uses")
	f.streamParts(first.Stream, testPartCount-1)
	require.NotZero(t, f.RecordStreamPart(f.time, first.Stream.ID, testPartDuration*3/10))
	require.False(t, f.IsStreaming(first.Stream.ID))
	require.Empty(t, f.advance(testPartDuration))
	require.Equal(t, first.Worker, f.requireStart(f.savePart(), 0b11, 0).Worker)

	f.advance(time.Minute)
	require.Empty(t, f.feeds)
	require.Empty(t, f.streams)
	for _, w := range f.workers {
		require.Zero(t, w.streamLoad)
	}
}

func TestAnotherWorkerResumesAtTheFirstMissingPart(t *testing.T) {
	for name, fail := range map[string]func(*streamFixture, Action){
		"exit":  func(f *streamFixture, a Action) { delete(f.heartbeats, a.Worker); f.RemoveWorker(f.time, a.Worker) },
		"pause": func(f *streamFixture, a Action) { delete(f.heartbeats, a.Worker) },
		"error": func(f *streamFixture, a Action) { f.FailStream(f.time, a.Stream.ID, FailureWorker) },
		"hang":  func(*streamFixture, Action) {},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStreamFixture(t, 2, 0.2)
			first := f.requireStart(f.savePart(), 0b1, 0)
			f.streamParts(first.Stream, 2)
			fail(f, first)
			actions := slices.Concat(f.advance(testPartDuration), f.savePart(), f.advance(testPartDuration), f.savePart())
			second := f.requireStart(append(actions, f.advance(f.feed.Deadlines[2]-f.time)...), 0b1, 2)
			require.NotEqual(t, first.Worker, second.Worker)
			require.Equal(t, job.LowestRendition, f.RecordStreamPart(f.time, second.Stream.ID, testPartDuration/5))
			require.Zero(t, f.RecordStreamPart(f.time, first.Stream.ID, testPartDuration/5), "the part has another supplier")
		})
	}
}

func TestHedgeThatStartsBehindTheSourceGetsNoHedge(t *testing.T) {
	f := newStreamFixture(t, 6, 0.2)
	first := f.requireStart(f.savePart(), 0b1, 0)
	f.streamParts(first.Stream, 2)
	actions := slices.Concat(f.advance(testPartDuration), f.savePart(), f.advance(testPartDuration), f.savePart())
	f.requireStart(append(actions, f.advance(f.feed.Deadlines[2]+job.LowestPartGrace-TickInterval-f.time)...), 0b1, 2)
}

func TestRefusedRenditionResumesAfterThePartsThatTheOwnerHasTaken(t *testing.T) {
	f := newStreamFixture(t, 2, 0.1, 0.2)
	refused := f.requireStart(f.savePart(), 0b11, 0).Stream
	f.streamParts(refused, 3)
	refused.Renditions, refused.EndIndex = 0b10, 3
	f.RefuseStream(f.time, refused, job.PartMasks{1: job.NewPartMask(0, 2)})
	f.requireStart(f.advance(TickInterval), 0b10, 2)
	require.Equal(t, job.LowestRendition, f.RecordStreamPart(f.time, refused.ID, testPartDuration/5))
}

func TestWorkersSlowerThanTheSourceAlternate(t *testing.T) {
	f := newStreamFixture(t, 3, 1.3)
	f.feed.Extension = testPartDuration
	first := f.requireStart(f.savePart(), 0b1, 0)
	require.Less(t, first.Stream.EndIndex, testPartCount)
	f.streamParts(first.Stream, first.Stream.EndIndex-1)
	second := f.requireStart(append(f.advance(testPartDuration), f.savePart()...), 0b1, first.Stream.EndIndex)
	require.NotEqual(t, first.Worker, second.Worker)
}

func TestOldWorkersGetNoStreamAndAreAnObstacle(t *testing.T) {
	f := newStreamFixture(t, 2, 0.2)
	for _, w := range f.workers {
		w.canStream = false
	}
	require.Empty(t, append(f.savePart(), f.advance(2*job.PartResultTimeout)...))
	load := Load{Streams: f.measureStreamSupply()}
	_, obstacle := load.ComputePartExtension(&f.feed.Info, f.feed.Outputs)
	require.Equal(t, job.ObstacleOldWorkers, obstacle)
}

func TestPartExtensionGrowsWithTheLoadOfTheHighestRendition(t *testing.T) {
	for load, expected := range map[float64]time.Duration{0.5: 0, 1: 0, 1.3: 500 * time.Millisecond, 2: job.MaxPartExtension, 2.4: -1} {
		f := newStreamFixture(t, 1, load)
		f.savePart()
		pool := Load{Streams: StreamSupply{Speed: unitSpeed}, Costs: f.model.costs}
		if extension, obstacle := pool.ComputePartExtension(&f.feed.Info, f.feed.Outputs); expected < 0 {
			require.Equal(t, job.ObstacleSlowWorkers, obstacle)
		} else {
			require.Equal(t, []any{expected, job.NoObstacle}, []any{extension, obstacle}, "load %v", load)
		}
	}
}

func TestPartThatOnlyThePreviousOwnerHadIsLeasedAgain(t *testing.T) {
	f := newStreamFixture(t, 3, 0.1)
	f.feed.Taken[0] = job.NewPartMask(0, 1)
	f.savePart()
	f.requireStart(f.savePart(), job.LowestRendition, 1)
	f.feed.Epoch, f.feed.Taken[0] = f.feed.Epoch+1, 0
	f.FeedSegment(f.time, f.feed)
	f.requireStart(f.advance(TickInterval), job.LowestRendition, 0)
}

func TestLostStreamCountsAsDiscardedSlotTime(t *testing.T) {
	f := newStreamFixture(t, 1, 0.2)
	secondsByUse := map[bool]float64{}
	f.onSlotTime = func(_ WorkerID, seconds float64, isUsed bool) { secondsByUse[isUsed] += seconds }
	started := f.requireStart(f.savePart(), 0b1, 0)
	f.streamParts(started.Stream, 2)
	f.advance(time.Second)
	f.FailStream(f.time, started.Stream.ID, FailureWorker)
	require.InDelta(t, 0.3, secondsByUse[true], 0.01)
	require.InDelta(t, 1, secondsByUse[false], 0.01)
}

// A stream takes no slot, but has its own decoder and encoder. For 1080p, the decoder's frames alone take 40 MB,
// so seven streams exceed a slot's 256 MiB. The worker is fast enough for all, as with still pictures.
func TestStreamsOfAOneSlotWorkerFitItsMemory(t *testing.T) {
	const channelCount, maxStreamCount, workerSpeed = 12, 6, 500
	f := &streamFixture{fixture: newFixture(t)}
	f.addMeasuredWorkers(workerSpeed)
	for _, w := range f.workers {
		w.canStream = true
	}
	format := media.Format{Width: 1920, Height: 1080, FrameRate: 20}
	f.feed.Channel, f.feed.Epoch, f.feed.Outputs = 1000, 1, media.NewDefaultLadder().Fit(format)[:1]
	for range channelCount {
		f.feed.Channel++
		f.feed.Parts, f.feed.Deadlines, f.feed.Info = nil, nil, media.SegmentInfo{Format: format}
		f.savePart()
	}
	require.LessOrEqual(t, len(f.streams), maxStreamCount, "one slot runs %d streams of 1080p", len(f.streams))
}

// A handover feeds the open segment of a stalled publisher again. See journal/bugs/overdue-feed-stops-the-dispatcher.md.
func TestFeedThatExpiresWithoutAWorkerGetsNoStreamLater(t *testing.T) {
	f := newStreamFixture(t, 1, 0.1)
	f.model.costs = NewCodecCosts()
	f.SetSlots(f.time, 1, 0)
	f.savePart()
	f.advance(time.Minute)
	f.FeedSegment(f.time, f.feed)
	f.advance(sweepInterval)
	require.False(t, f.HasFeed(f.feed.SegmentID))

	f.SetSlots(f.time, 1, 1)
	require.Empty(t, f.advance(time.Second))
	require.Empty(t, f.feedQueue)
}
