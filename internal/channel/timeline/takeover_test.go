package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTakeoversRefuseNoRealTimeSegmentAndBoundTheWindow(t *testing.T) {
	const segmentDuration, takeoverInterval = 200 * time.Millisecond, 10 * time.Second
	o := newOwner(t)
	for index := range int64(time.Minute / segmentDuration * 2) {
		source := o.newShortSource(index)
		source.Info.Duration = segmentDuration
		o.save(source, 0)
		o.advance(segmentDuration)
		if index%int64(takeoverInterval/segmentDuration) == 0 {
			o.EndOutage(o.now)
		}
		require.LessOrEqual(t, len(o.segments), 193)
	}
}

func TestRestartsOfAllServersRefuseNoRealTimeSegment(t *testing.T) {
	const restartInterval = 10 * time.Second
	for _, segmentDuration := range []time.Duration{time.Second, 200 * time.Millisecond} {
		o := newOwner(t)
		for index := range int64(400) {
			source := o.newShortSource(index)
			source.Info.Duration = segmentDuration
			o.save(source, 0)
			o.advance(segmentDuration)
			if index%int64(restartInterval/segmentDuration) == 0 {
				o.Recover(o.now, false, func(int64) (time.Duration, bool) { return 0, false })
			}
			require.LessOrEqual(t, len(o.segments), maxGraceLength+1)
		}
	}
}

// A successor dates a save by its own last heartbeat before it, and a failure delays that heartbeat too.
func TestTakeoverShortensNoListing(t *testing.T) {
	const saveInterval, datingError = 500 * time.Millisecond, 2 * time.Second
	o := newOwner(t)
	var savedAt []time.Duration
	instants := map[int64]time.Duration{}
	for index := range int64(80) {
		source := o.newShortSource(index)
		source.Info.Duration = 2 * saveInterval // The publisher catches up.
		o.save(source, 0)
		savedAt, instants[o.findSegment(index).savedRevision] = append(savedAt, o.now), o.now-datingError
		if index == 4 {
			o.Recover(o.now, false, func(revision int64) (time.Duration, bool) { return instants[revision], true })
		}
		if o.advance(saveInterval); o.firstSequence > 0 {
			require.GreaterOrEqual(t, o.now-savedAt[o.firstSequence-1], minListingDuration)
		}
	}
	require.Greater(t, o.firstSequence, int64(30))
}
