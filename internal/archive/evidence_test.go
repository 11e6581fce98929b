package archive

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

// saveEvidence stores segmentCount sources of 120 frames, and their MP4 file.
func (f *fixture) saveEvidence(segmentCount, frameSize int) *catalog.Item {
	item := &catalog.Item{ID: 1, Kind: catalog.KindEvidence, Channel: liveID, ChannelName: "news"}
	var page recording.Page
	for sequence := range int64(segmentCount) {
		segment := mpegtstest.NewSegment(f.t, sequence, frameSize)
		require.NoError(f.t, f.storage.putFile(f.t.Context(), formatFileKey(item, sequence, media.SourceName), segment, putMode{}))
		page.Entries = append(page.Entries, recording.Entry{
			Duration: 4 * time.Second, SourceSize: len(segment), Tracks: []recording.Track{{Name: media.SourceName, Supplier: media.SourceName}},
		})
	}
	ref, err := f.putPage(f.t.Context(), item, &page)
	require.NoError(f.t, err)
	item.Pages = []recording.PageRef{ref}
	require.NoError(f.t, f.saveEvidenceMP4(f.t.Context(), item))
	require.True(f.t, item.HasMP4)
	return item
}

func (f *fixture) readMP4(item *catalog.Item, offset int64) string {
	file, err := f.openMP4File(f.t.Context(), item)
	require.NoError(f.t, err)
	defer file.Content.Close()
	_, err = file.Content.Seek(offset, io.SeekStart)
	require.NoError(f.t, err)
	content, err := io.ReadAll(file.Content)
	require.NoError(f.t, err)
	require.Len(f.t, content, int(file.Size-offset))
	return string(content)
}

func newFixtureWithClipLimit(t *testing.T, maxClipBytes int64) *fixture {
	f := newFixture(t)
	f.options.MaxClipBytes, f.clipBytes = maxClipBytes, semaphore.NewWeighted(maxClipBytes)
	return f
}

func TestEvidenceAboveTheClipLimitHasTheSameMP4File(t *testing.T) {
	const segmentCount, frameSize = 5, 40_000
	whole, chunked := newFixtureWithClipLimit(t, 1<<30), newFixtureWithClipLimit(t, 1<<20)
	expected, item := whole.readMP4(whole.saveEvidence(segmentCount, frameSize), 0), chunked.saveEvidence(segmentCount, frameSize)
	require.Greater(t, item.MP4ChunkedSize, int64(mp4ChunkSize))
	for _, offset := range []int64{0, mp4ChunkSize - 1, mp4ChunkSize + 1} {
		require.True(t, expected[offset:] == chunked.readMP4(item, offset), "the bytes from offset %d differ", offset)
	}
}

func TestFormerOwnerLeavesTheMP4FileOfEvidenceUnchanged(t *testing.T) {
	for _, maxClipBytes := range []int64{1, 1 << 30} {
		f := newFixtureWithClipLimit(t, maxClipBytes)
		item := f.saveEvidence(2, 100)
		expected := f.readMP4(item, 0)
		f.saveEvidence(3, 100)
		require.True(t, expected == f.readMP4(item, 0), "the file has other bytes")
	}
}
