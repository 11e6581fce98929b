package shedding

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pocket-arena/sparecast/internal/media"
)

func TestThumbnailsAreShedBeforeAnyRenditionOfTheirClass(t *testing.T) {
	rates := ListPixelRates(media.NewDefaultLadder())
	rapid.Check(t, func(t *rapid.T) {
		drawRank := func(label string) Rank {
			return Rank{IsProtected: rapid.Bool().Draw(t, label+" is protected"), Viewers: rapid.IntRange(0, 3).Draw(t, label+" viewers")}
		}
		line, rank := Line{Action: ActionShed, PixelRate: rapid.Int64Range(1, maxPixelRate).Draw(t, "pixel rate"), Rank: drawRank("line")}, drawRank("channel")
		if line.selectJobs(rank, rates).Count < len(rates) {
			require.True(t, line.ShedsThumbnails(rank.IsProtected))
		}
		require.Equal(t, line.Rank.IsProtected, line.ShedsThumbnails(true))
	})
	require.False(t, Line{}.ShedsThumbnails(false))
	require.False(t, Line{Action: ActionEconomy, Rank: getTopRank(false)}.ShedsThumbnails(false))
}
