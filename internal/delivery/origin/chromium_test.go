package origin

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/shard"
	"github.com/pocket-arena/sparecast/internal/delivery/playlist"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// liveLog serves a real log's source playlist for every rendition. A wait saves the segments that it asks for.
type liveLog struct {
	*playlist.Channel
	t              *testing.T
	lagByRendition map[int]int // Entries that a rendition lacks.
}

func (l liveLog) applyRecords(records []playlist.Record, err error) {
	require.NoError(l.t, err)
	for index := range records {
		require.NoError(l.t, l.Apply(&records[index], playlist.Commit{}))
	}
}

func (l liveLog) saveSegmentsUntil(nextSequence int64) {
	for index := l.GetNextSequence(); index < nextSequence; index++ {
		l.saveSegment("b", index)
	}
}

func (l liveLog) saveSegment(broadcast string, index int64) {
	_, records, err := l.ProposeSource(playlist.Source{
		Broadcast: broadcast, Index: index, Object: object.Ref{Key: object.Key{Channel: 1, Nonce: uint64(l.GetNextSequence())}, Size: 1000}, Discontinuity: index%2 == 1,
		Info: media.SegmentInfo{Format: media.Format{Width: 854, Height: 480, FrameRate: 30}, Duration: media.TargetDuration, FrameCount: 120, Opaque: true},
	}, 0, func(outputs []media.Output) job.Selection { return job.Selection{Count: len(outputs)} })
	l.applyRecords(records, err)
}

func (l liveLog) ReadPlaylist(_ context.Context, query shard.Query) ([]byte, error) {
	if query.Rendition == shard.Multivariant {
		return l.RenderMultivariant(query.View), nil
	}
	text := l.RenderMedia(playlist.SourceIndex, query.View)
	if lag := l.lagByRendition[query.Rendition]; lag > 0 {
		parts := bytes.SplitAfter(text, []byte(".ts\n"))
		text = bytes.Join(parts[:len(parts)-1-lag], nil)
	}
	return text, nil
}

func (l liveLog) WaitForPlaylist(ctx context.Context, query shard.Query, minSequence int64) ([]byte, error) {
	if !l.GetPosition(playlist.SourceIndex).IsEnded {
		l.saveSegmentsUntil(minSequence + 1)
	}
	return l.ReadPlaylist(ctx, query)
}

// startLiveOrigin returns a function that sends a request as Chromium's native player.
func startLiveOrigin(t *testing.T, segmentCount int64) (liveLog, func(path, eTag string) *httptest.ResponseRecorder) {
	log := liveLog{playlist.NewChannel(&playlist.Settings{Ladder: media.NewDefaultLadder()}, channel.ID(1)), t, map[int]int{}}
	log.saveSegmentsUntil(segmentCount)
	mux := newHandler(t, &backend{view: cluster.View{HasQuorum: true}}, log)
	return log, func(path, eTag string) *httptest.ResponseRecorder {
		request, response := httptest.NewRequest(http.MethodGet, "/hls/live/"+path, nil), httptest.NewRecorder()
		request.Header = http.Header{"Accept-Encoding": {chromiumAcceptEncoding}, "If-None-Match": {eTag}}
		mux.ServeHTTP(response, request)
		require.Equal(t, "Accept-Encoding", response.Header().Get("Vary"), response.Body.String())
		return response
	}
}

func TestChromiumsFirstReloadHasOneNewEntry(t *testing.T) {
	for segmentCount, expectedCount := range map[int64]int{1: 3, 3: 3, 4: 3, 5: 3, 8: 6} {
		t.Run(fmt.Sprint(segmentCount), func(t *testing.T) {
			log, fetchPlaylist := startLiveOrigin(t, segmentCount)
			first := fetchPlaylist("source/filled.m3u8", "")
			complete := string(log.RenderMedia(playlist.SourceIndex, playlist.ViewFilled))
			requirePrefix(t, complete, expectedCount, first)
			require.Equal(t, "private, no-cache", first.Header().Get("Cache-Control"))

			reload := fetchPlaylist("source/filled.m3u8", first.Header().Get("ETag"))
			require.Equal(t, http.StatusTemporaryRedirect, reload.Code)
			requirePrefix(t, complete, expectedCount+1, fetchPlaylist("source/"+reload.Header().Get("Location"), ""))
		})
	}
}

func requirePrefix(t *testing.T, complete string, expectedCount int, response *httptest.ResponseRecorder) {
	require.Equal(t, strings.Join(strings.SplitAfter(removeBlockingReloadTag(t, complete), ".ts\n")[:expectedCount], ""), response.Body.String())
}

func removeBlockingReloadTag(t *testing.T, text string) string {
	before, after, isFound := strings.Cut(text, string(blockingReloadTag))
	require.True(t, isFound)
	return before + after
}

func TestStartPlaylistDoesNotShrinkAtTheNextBroadcast(t *testing.T) {
	for segmentCount := range int64(6) {
		log, fetchPlaylist := startLiveOrigin(t, 1+segmentCount)
		log.applyRecords(log.ProposeClose("b"))
		endedSequence := findNextSequence(fetchPlaylist("source/start.m3u8", "").Body.Bytes())
		log.saveSegment("next", 0)
		for index := int64(1); log.GetNextSequence() < startEntryCount; index++ {
			log.saveSegment("next", index)
		}
		require.GreaterOrEqual(t, findNextSequence(fetchPlaylist("source/start.m3u8", "").Body.Bytes()), endedSequence, "%d segments", 1+segmentCount)
	}
}

func TestAlignedPlaylistsEndWithTheSlowestRendition(t *testing.T) {
	log, fetchPlaylist := startLiveOrigin(t, 7)
	log.lagByRendition[1], log.lagByRendition[2] = 2, 1
	complete := string(log.RenderMedia(playlist.SourceIndex, playlist.ViewFilled))
	for _, name := range []string{"source", "160p30", "360p30", "480p30"} {
		requirePrefix(t, complete, 5, fetchPlaylist(name+"/aligned.m3u8", ""))
		requirePrefix(t, complete, 4, fetchPlaylist(name+"/start.m3u8", ""))
	}
	log.applyRecords(log.ProposeClose("b"))
	requirePrefix(t, complete, 5, fetchPlaylist("source/aligned.m3u8", ""))
}

func TestChromiumGetsEndedAndGapPlaylistsUnchanged(t *testing.T) {
	log, fetchPlaylist := startLiveOrigin(t, 2)
	require.Equal(t, log.RenderMedia(playlist.SourceIndex, playlist.ViewGaps), fetchPlaylist("source/index.m3u8", "").Body.Bytes())
	require.Equal(t, log.RenderMultivariant(playlist.ViewGaps), fetchPlaylist("master-gaps.m3u8", "").Body.Bytes())
	log.applyRecords(log.ProposeClose("b"))
	for _, name := range []string{"filled", "aligned", "start"} {
		require.Equal(t, removeBlockingReloadTag(t, string(log.RenderMedia(playlist.SourceIndex, playlist.ViewFilled))), fetchPlaylist("source/"+name+".m3u8", "").Body.String())
	}
}

func TestChromiumStartsOnAVariantThatItLeaves(t *testing.T) {
	_, fetchPlaylist := startLiveOrigin(t, 6)
	require.Regexp(t, `^#EXTM3U\n#EXT-X-VERSION:3\n(#EXT-X-STREAM-INF:BANDWIDTH=\d{3,},.*\n\w+/aligned\.m3u8\n){3}`+
		`#EXT-X-STREAM-INF:BANDWIDTH=2,RESOLUTION=284x160,.*\n160p30/aligned\.m3u8\n`+
		`#EXT-X-STREAM-INF:BANDWIDTH=1,RESOLUTION=284x160,.*\n160p30/start\.m3u8\n$`, fetchPlaylist("master.m3u8", "").Body.String())
}
