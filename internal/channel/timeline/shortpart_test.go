package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// requireShortLastPartIsNotListedAlone saves a segment of 3.7 s after one whose last part has previousLastDuration.
func requireShortLastPartIsNotListedAlone(t *testing.T, previousLastDuration time.Duration) {
	o := newOwner(t)
	o.openStream("a", channel.LatencyLow)
	save := func(index int64, partCount int) {
		source := o.newPartSource("a", index, partCount)
		if partCount == 8 {
			source.Parts[7].Duration = []time.Duration{previousLastDuration, 200 * time.Millisecond}[index]
			source.Info.Duration = media.SumParts(source.Parts).Duration
		}
		o.save(source, 4)
	}
	save(0, 8)
	var counts []int
	for partCount := 1; partCount <= 8; partCount++ {
		save(1, partCount)
		counts = append(counts, len(o.follower.GetPartPlaylist(SourceIndex, 0).ListParts(1)))
		if partCount == 7 {
			_, err := o.follower.FindPart(SourceIndex, PartPosition{Sequence: 1, Index: 6})
			require.ErrorIs(t, err, ErrPartPending, "the playlist should only hint at the newest part")
		}
	}
	require.Equal(t, []int{1, 2, 3, 4, 5, 6, 6, 8}, counts)
}

// See journal/bugs/hlsjs-stops-before-a-short-part.md.
func TestSourceListsAShortLastPartWithItsPredecessor(t *testing.T) {
	requireShortLastPartIsNotListedAlone(t, 200*time.Millisecond)
}

func TestSourceListsAnUnexpectedShortLastPartWithItsPredecessor(t *testing.T) {
	knownbug.ExpectFailure(t, "should only hint", func(t *testing.T) { requireShortLastPartIsNotListedAlone(t, testPart.Duration) })
}
