package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
)

// The owner lists them once the recording is complete, and a playlist only grows.
func TestReadyRecordingListsTheLostSegmentsAtItsEnd(t *testing.T) {
	pages := []recording.PageRef{{Count: 2, Duration: 8 * time.Second, Checksum: 1}, {Count: 3, Duration: 12 * time.Second}}
	x, err := new(Service).waitForListedIndex(t.Context(), &catalog.Item{State: catalog.StateReady, Pages: pages})
	require.NoError(t, err)
	require.EqualValues(t, 5, x.GetNextSequence())
}
