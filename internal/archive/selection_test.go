package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive/recording"
)

func TestClipIncludesTheSegmentInWhichItsPicturesRecover(t *testing.T) {
	independent := recording.Entry{Duration: 4 * time.Second}
	recovering := recording.Entry{Duration: 4 * time.Second, IsDependent: true}
	dependent := recording.Entry{Duration: 4 * time.Second, IsDependent: true, NeedsPreroll: true}
	entries := []recording.Entry{independent, recovering, recovering, dependent, independent}
	for position, expectedFirst := range []int64{0, 0, 1, 2, 4} {
		selected := selection{Playlist: recording.Playlist{Entries: entries}}
		start := time.Duration(position)*4*time.Second + 100*time.Millisecond
		selected.keepRange(start, start+time.Second)
		require.Equal(t, expectedFirst, selected.FirstSequence, "start is %v", start)
	}
}
