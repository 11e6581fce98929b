package scheduler

import (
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
		"equal":          {job.Rank{Priority: 1, Viewers: 10, TieBreak: 1}, 1},
		"lower priority": {job.Rank{Viewers: 1000}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStreamFixture(t, 1, 0.6).addChannel(1, job.Rank{Priority: 1, Viewers: 10})
			f.requireStart(f.savePart(), job.LowestRendition, 0)
			f.addChannel(2, test.rank).savePart()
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
