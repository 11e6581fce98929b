package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// A stream takes no slot, but has its own decoder and encoder. For 1080p, the decoder's frames alone take 40 MB,
// so seven streams exceed a slot's 256 MiB. The worker is fast enough for all, as with still pictures.
func TestStreamsOfAOneSlotWorkerFitItsMemory(t *testing.T) {
	knownbug.ExpectFailure(t, `one slot runs \d+ streams of 1080p`, func(t *testing.T) {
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
	})
}
