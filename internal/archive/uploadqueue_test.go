package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive/recording"
)

func TestUploadsOfAllChannelsStartInTheOrderOfTheirExpiry(t *testing.T) {
	queue := newUploadQueue(1)
	for _, revisions := range [][]int64{{1, 4, 7}, {2, 5, 8}, {0, 3, 6}} {
		var uploads []*upload
		for _, revision := range revisions {
			uploads = append(uploads, &upload{segment: recording.Segment{Revision: revision}})
		}
		queue.addUploads(uploads)
	}
	for revision := range int64(9) {
		require.Equal(t, revision, queue.takeOldest().segment.Revision)
	}
	require.Nil(t, queue.takeOldest())
}
