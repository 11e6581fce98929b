package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
)

func TestCutLineDescriptionNamesTheAffectedChannels(t *testing.T) {
	for expected, line := range map[string]CutLine{
		"nothing": {ProtectedChannelCount: 1},
		"nothing; economy settings on 3 of 10 live channels":                                                            {EconomyChannelCount: 3},
		"high on 25% of channels: all below priority 0, and at priority 0 those with the fewest viewers, up to about 7": {Rendition: "high", ShedShare: 0.25, Viewers: 7},
		"high, middle on all unprotected channels":                                                                      {Rendition: "middle", ShedShare: 1, ProtectedChannelCount: 1},
		"all but low on unprotected channels; high on all protected channels":                                           {Rendition: "high", ShedShare: 1, ProtectedChannelCount: 1, IsProtected: true},
	} {
		status := Status{CutLine: line, Channels: registry.ChannelCounts{Live: 10}, Renditions: []RenditionStatus{{Name: "low"}, {Name: "middle"}, {Name: "high"}}}
		require.Equal(t, expected, status.DescribeCutLine())
	}
}
