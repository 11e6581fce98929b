package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
)

func (o *owner) newShortSource(index int64) Source {
	source := o.newSource("a", index)
	source.Info.Duration, source.Object.Size = 250*time.Millisecond, 2000
	return source
}

// uploadUntilRefused returns the number of segments that are saved at once.
func (o *owner) uploadUntilRefused(newSource func(index int64) Source) (count int) {
	for ; ; count++ {
		if _, err := o.upload(newSource(o.GetNextSequence()), 1); err != nil {
			require.ErrorIs(o.t, err, ErrRateExceeded)
			return count
		}
	}
}

func TestFastPublisherIsPacedToRealTime(t *testing.T) {
	o := newOwner(t)
	newSource := func(index int64) Source { return o.newSource("a", index) }
	require.Equal(t, 75, o.uploadUntilRefused(newSource))
	_, err := o.upload(o.newSource("b", 0), 1)
	require.ErrorContains(t, err, "ahead of real time", "a new broadcast has no new allowance")
	for range 50 {
		o.advance(media.TargetDuration)
		receipt, err := o.upload(newSource(o.GetNextSequence()), 1)
		require.NoError(t, err)
		require.True(t, receipt.IsAhead)
		o.uploadUntilRefused(newSource)
	}
	require.EqualValues(t, 75+50+1, o.GetNextSequence(), "the last one is the allowance for drift")
	for index := range int64(5) {
		o.advance(media.TargetDuration)
		receipt, err := o.upload(o.newSource("b", index), 1)
		require.NoError(t, err)
		require.False(t, receipt.IsAhead, "the publisher has returned at real time")
	}
}

func TestShortSegmentsCannotSustainMoreThanTheBitrateLimit(t *testing.T) {
	const size, duration = media.MaxSegmentBitrate / 8, 2 * time.Minute
	o := newOwner(t)
	var count int
	for range duration / time.Second {
		count += o.uploadUntilRefused(func(index int64) Source {
			source := o.newShortSource(index)
			source.Object.Size = size
			return source
		})
		o.advance(time.Second)
	}
	require.InEpsilon(t, (maxLead + duration).Seconds(), count, 0.02)
}

func TestDelayedPublisherCatchesUpAtOnce(t *testing.T) {
	const backlogLength = 60
	for _, hasNewOwner := range []bool{false, true} {
		o := newOwner(t)
		o.save(o.newSource("a", 0), 1)
		o.advance(backlogLength * media.TargetDuration)
		if hasNewOwner {
			o.Recover(o.now, false, func(int64) (time.Duration, bool) { return 0, false })
		}
		for index := range int64(backlogLength) {
			receipt, err := o.upload(o.newSource("a", 1+index), 1)
			require.NoError(t, err)
			require.False(t, receipt.IsAhead)
		}
	}
}

func TestSlowPublisherDoesNotHoldTheFloor(t *testing.T) {
	const interval = 20 * time.Second
	o := newOwner(t)
	var revisions []int64
	for index := range 40 {
		source := o.newShortSource(int64(index))
		o.save(source, 1)
		o.advance(interval)
		revisions = append(revisions, source.Object.Revision)
		require.GreaterOrEqual(t, o.FindOldestRevision(o.revision), revisions[max(0, index-4)])
		require.True(t, o.IsLive())
	}
}

func TestReconnectWithinItsWindowKeepsThePlaylistLength(t *testing.T) {
	o := newOwner(t)
	for index := range int64(30) {
		o.save(o.newSource("a", index), 1)
		if o.advance(media.TargetDuration); index == 15 {
			o.advance(testSettings.GetReconnectWindow() - 2*media.TargetDuration)
		}
		require.GreaterOrEqual(t, len(o.Describe().Segments), min(int(index)+1, minWindowLength))
	}
}
