package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
)

// A segment ends with a part of 0.2 s, after any number of parts. See journal/bugs/hlsjs-stops-before-a-short-part.md.
func TestSourceListsAShortLastPartWithItsPredecessor(t *testing.T) {
	for totalCount := 2; totalCount <= 8; totalCount++ {
		o := newOwner(t)
		o.openStream("a", channel.LatencyLow)
		save := func(index int64, partCount int, isLast bool) {
			source := o.newPartSource("a", index, partCount)
			if source.IsOpen = !isLast; isLast && index > 0 {
				source.Parts[partCount-1].Duration = 200 * time.Millisecond
				source.Info.Duration = media.SumParts(source.Parts).Duration
			}
			o.save(source, 4)
			o.advance(testPart.Duration)
		}
		save(0, 8, true)
		for partCount := 1; partCount <= totalCount; partCount++ {
			save(1, partCount, partCount == totalCount)
			expectedCount := partCount - 1
			if partCount == totalCount {
				expectedCount = totalCount
			}
			filled := PartPlaylist{Channel: o.follower, Rendition: SourceIndex, View: ViewFilled}
			require.Len(t, filled.ListParts(1), expectedCount, "after %d of %d parts", partCount, totalCount)
			require.Len(t, o.follower.GetPartPlaylist(SourceIndex, 0).ListParts(1), partCount, "index.m3u8 lists each part at its save")
		}
	}
}
