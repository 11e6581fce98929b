package demo

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
)

func TestStatusLineNamesWhatIsShed(t *testing.T) {
	status := admin.Status{
		HasQuorum: true, Capacity: 2, Demand: 9, CutLine: admin.CutLine{Rendition: "480p30", ShedShare: 0.25},
		Servers:    []admin.ServerStatus{{Live: true, WorkerCount: 2}, {}},
		Renditions: []admin.RenditionStatus{{Name: "360p30", Published: 5}, {Name: "480p30", Published: 3, Missed: 1}, {Name: "720p60", Shed: 4}},
	}
	require.Equal(t, "1/2 servers, 2 workers, 0 live | demand 450% of capacity | 8 published, 4 shed, 1 missed | shedding 720p60 on all channels; 480p30 on 25% of channels: all below priority 0, and at priority 0 those with the fewest viewers, up to about 0",
		formatStatusLine(status))
}
