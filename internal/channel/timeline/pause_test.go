package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The segmenter accepts a keyframe interval of 15 s, and keeps 4 s of pauses besides.
func TestPrerollHoldsTheLongestGOPWithAPause(t *testing.T) {
	o := newOwner(t)
	for index := range int64(6) {
		source := o.newSource("a", index)
		source.Info.Dependent, source.Info.Duration, source.Info.StartTicks = index > 0, 3800*time.Millisecond, getEndTicks(&o.broadcast.lastInfo)
		o.save(source, 1)
		o.advance(source.Info.Duration)
	}
	require.Len(t, o.findPreroll(o.findSegment(5)), 5)
}
