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
