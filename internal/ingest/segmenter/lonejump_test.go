package segmenter_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// A valid stream that loses 2 s of audio frames while its audio's latency falls by 2 s has the same timestamps in the same order.
func TestForwardJumpOfOneTrackKeepsTheSoundWithItsPicture(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "sync error", func(t *testing.T) {
		frames := newModel(rand.New(rand.NewPCG(1, 9)), false)
		for index, frame := range frames {
			if frame.isAudio && frame.captureTime >= faultTicks {
				frames[index].step = 2 * second
			}
		}
		require.Zero(t, measureSyncError(t, frames), "sync error")
	})
}
