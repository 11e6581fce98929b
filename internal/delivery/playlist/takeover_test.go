package playlist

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
				o.Recover(o.now, func(int64) (time.Duration, bool) { return 0, false })
			}
			require.LessOrEqual(t, len(o.segments), maxGraceLength+1)
		}
	}
}
