package origin

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/ingest/admission"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/shard"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const archivedFileSize = 10 << 20

// blockingBackend blocks its reloads, its source playlists, its parts and the reads of objects with a nonce above 1 until unblocked is closed.
type blockingBackend struct {
	*backend
	*admission.Pacer
	unblocked                                                                chan struct{}
	hotStartCount, hotReloadCount, joinCount, reloadCount, continuationCount atomic.Int64
}

func (b *blockingBackend) WaitForPlaylist(context.Context, shard.Query, int64) ([]byte, error) {
	<-b.unblocked
	return []byte("#EXTM3U"), nil
}

func (b *blockingBackend) ReadPlaylist(ctx context.Context, query shard.Query) ([]byte, error) {
	if query.Rendition == timeline.SourceIndex {
		return b.WaitForPlaylist(ctx, query, 0)
	}
	return b.backend.ReadPlaylist(ctx, query)
}

func (b *blockingBackend) FindPart(context.Context, shard.PartQuery) (timeline.Piece, error) {
	<-b.unblocked
	return timeline.Piece{Object: storedRef, Size: 4}, nil
}

func (b *blockingBackend) Read(_ context.Context, ref object.Ref) (*buffer.Buffer, error) {
	if ref.Nonce > 1 {
		<-b.unblocked
	}
	return buffer.Wrap([]byte("0123456789")), nil
}

func (b *blockingBackend) WaitForHotChannel(context.Context) error {
	b.hotStartCount.Add(1)
	return nil
}

func (b *blockingBackend) WaitAfterReload(_ context.Context, isHot bool) error {
	if b.reloadCount.Add(1); isHot {
		b.hotReloadCount.Add(1)
	}
	time.Sleep(time.Millisecond) // All woken requests are still in progress.
	return nil
}

func (b *blockingBackend) WaitToGenerate(context.Context, int, bool) error {
	b.joinCount.Add(1)
	return nil
}

func (b *blockingBackend) WaitToContinue(context.Context, int, bool) { b.continuationCount.Add(1) }

func (b *blockingBackend) OpenFile(context.Context, channel.Channel, string, bool) (ArchivedFile, error) {
	return ArchivedFile{Content: memoryFile{bytes.NewReader(make([]byte, archivedFileSize))}, Size: archivedFileSize}, nil
}

func (b *blockingBackend) CheckAccess(context.Context, channel.Channel, string) error { return nil }

func startBlockingOrigin(t *testing.T) (*blockingBackend, http.Handler) {
	b := &blockingBackend{backend: &backend{view: cluster.View{HasQuorum: true}}, Pacer: admission.NewPacer(1), unblocked: make(chan struct{})}
	o, err := New(Options{
		Ladder: media.NewDefaultLadder(), MaxConnections: 1, MaxRequests: 10_000, MaxSegmentBytes: 1000, MaxHeapBytes: 2 * DownloadBytes,
		IsStored: func(context.Context, object.Ref) bool { return true },
		Registry: b, Playlists: b, Objects: b, Pacer: b, Membership: b,
	})
	require.NoError(t, err)
	o.SetArchive(b)
	mux := http.NewServeMux()
	o.RegisterRoutes(mux)
	return b, mux
}

func TestOnlyAHotChannelsRequestsFollowTheOthers(t *testing.T) {
	for _, path := range []string{"/hls/live/source/index.m3u8?_HLS_msn=1", "/hls/live/source/b5-0.0.ts"} {
		synctest.Test(t, func(t *testing.T) {
			const viewerCount = maxOrdinaryRequests + 100
			b, handler := startBlockingOrigin(t)
			var viewers sync.WaitGroup
			for range viewerCount {
				viewers.Go(func() { assert.Equal(t, http.StatusOK, fetchStatus(handler, path)) })
			}
			synctest.Wait()
			for _, name := range []string{"first", "second", "third"} { // Their slots may collide with that of "live", but hardly all.
				fetchStatus(handler, "/hls/"+name+"/master.m3u8")
			}
			require.InDelta(t, 101, b.hotStartCount.Load(), 1)
			close(b.unblocked)
			viewers.Wait()
			require.EqualValues(t, viewerCount, b.hotReloadCount.Load())

			require.Equal(t, http.StatusOK, fetchStatus(handler, path))
			require.EqualValues(t, viewerCount+1, b.reloadCount.Load())
			require.EqualValues(t, viewerCount, b.hotReloadCount.Load(), "the channel is no longer hot")
		})
	}
}

func TestSlowHolderDelaysOnlyItsOwnJoinsWhichTheirViewersShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowSegmentCount = 10
		b, handler := startBlockingOrigin(t)
		var viewers sync.WaitGroup
		for index := range uint64(20 * slowSegmentCount) {
			slowRef := object.Ref{Key: object.Key{Channel: 1, Nonce: 2 + index%slowSegmentCount}, Size: 10}
			// The objects are no MPEG-TS, so a completed join gives 404.
			viewers.Go(func() { assert.Equal(t, http.StatusNotFound, fetchStatus(handler, formatRefsPath(slowRef, storedRef))) })
		}
		synctest.Wait()
		require.Equal(t, http.StatusNotFound, fetchStatus(handler, formatRefsPath(storedRef, storedRef)))
		close(b.unblocked)
		viewers.Wait()
		require.EqualValues(t, slowSegmentCount+1, b.joinCount.Load())
	})
}

func TestRequestsThatAFaultHasDelayedTakeAnotherTurn(t *testing.T) {
	for _, path := range []string{"/hls/live/source/index.m3u8", formatRefsPath(object.Ref{Key: object.Key{Channel: 1, Nonce: 2}, Size: 10})} {
		synctest.Test(t, func(t *testing.T) {
			b, handler := startBlockingOrigin(t)
			time.AfterFunc(time.Second, func() { close(b.unblocked) })
			for range 2 { // The second request is not delayed.
				require.Equal(t, http.StatusOK, fetchStatus(handler, path))
				require.EqualValues(t, 1, b.reloadCount.Load(), path)
			}
		})
	}
}

func TestLongDownloadKeepsTakingTurns(t *testing.T) {
	b, handler := startBlockingOrigin(t)
	require.Equal(t, http.StatusOK, fetchStatus(handler, "/hls/live/r~1/clip.mp4"))
	require.EqualValues(t, archivedFileSize/progressBytes, b.continuationCount.Load())
}

// slowClient accepts byteRate bytes per second, and counts them.
type slowClient struct {
	*httptest.ResponseRecorder
	byteRate, byteCount int
}

func (c *slowClient) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * time.Second / time.Duration(c.byteRate))
	c.byteCount += len(data)
	return len(data), nil
}

func TestArchivedDownloadsAreBoundedAndOnlySlowOnesAreInterrupted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const path = "/hls/live/r~1/segments/0-source.ts"
		_, handler := startBlockingOrigin(t)
		steady := &slowClient{ResponseRecorder: httptest.NewRecorder(), byteRate: 2 * minTransferRate}
		slow := &slowClient{ResponseRecorder: httptest.NewRecorder(), byteRate: minTransferRate / 8}
		var viewers sync.WaitGroup
		for _, client := range []*slowClient{steady, slow} {
			viewers.Go(func() { handler.ServeHTTP(client, httptest.NewRequest(http.MethodGet, path, nil)) })
			synctest.Wait()
		}
		require.Equal(t, http.StatusServiceUnavailable, fetchStatus(handler, path))
		require.Equal(t, http.StatusOK, fetchStatus(handler, formatRefsPath(storedRef)), "live segments have their own limit")
		time.Sleep(2 * slowTransferAge)
		require.Equal(t, http.StatusOK, fetchStatus(handler, path))
		viewers.Wait()
		require.Equal(t, archivedFileSize, steady.byteCount)
		require.Less(t, slow.byteCount, progressBytes)
	})
}
