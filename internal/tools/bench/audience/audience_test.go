package audience

import (
	"context"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/tools/bench/runclock"
	"github.com/pocket-arena/sparecast/internal/tools/history"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

const multivariantText = `#EXTM3U
#EXT-X-STREAM-INF:BANDWIDTH=6000000,RESOLUTION=1920x1080
source/filled.m3u8
#EXT-X-STREAM-INF:AVERAGE-BANDWIDTH=1,BANDWIDTH=1400000
480p30/filled.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=230000
160p30/filled.m3u8
`

type eventLog struct {
	mutex  sync.Mutex
	events []history.Event
}

func (l *eventLog) Record(event history.Event) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.events = append(l.events, event)
}

func listEvents[T history.Event](l *eventLog) (events []T) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, event := range l.events {
		if typed, matches := event.(T); matches {
			events = append(events, typed)
		}
	}
	return events
}

// fakeOrigin lists entryCount segments of 100 ms in every playlist.
type fakeOrigin struct {
	entryCount, blockedCount atomic.Int64
	pausedHost               atomic.Value
}

func (o *fakeOrigin) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	sequence, err := strconv.ParseInt(r.URL.Query().Get("_HLS_msn"), 10, 64)
	if err != nil {
		sequence = -1
	} else if sequence >= o.entryCount.Load() {
		o.blockedCount.Add(1)
	}
	for sequence >= o.entryCount.Load() || o.pausedHost.Load() == r.Host {
		if time.Sleep(time.Millisecond); r.Context().Err() != nil {
			return
		}
	}
	switch name := path.Base(r.URL.Path); {
	case name == "master.m3u8":
		fmt.Fprint(w, multivariantText)
	case strings.HasSuffix(name, ".m3u8"):
		fmt.Fprint(w, "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:0\n")
		for index := range o.entryCount.Load() {
			fmt.Fprintf(w, "#EXTINF:0.100,\n../segments/%s-%d.ts\n", path.Base(path.Dir(r.URL.Path)), index)
		}
	default:
		fmt.Fprint(w, r.URL.Path)
	}
}

// startAudience runs actor against two servers until the test ends.
func startAudience(t *testing.T, origin *fakeOrigin, actor func(context.Context, *Audience)) (*Audience, *eventLog) {
	log := &eventLog{}
	options := Options{Clock: runclock.New(), Recorder: log}
	for range 2 {
		server := httptest.NewUnstartedServer(origin)
		server.Config.Protocols = new(http.Protocols)
		server.Config.Protocols.SetHTTP1(true)
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Start()
		t.Cleanup(server.Close)
		options.Servers = append(options.Servers, server.URL)
	}
	a, err := New(options)
	require.NoError(t, err)
	options.Clock.Start()
	var routines sync.WaitGroup
	routines.Go(func() { a.ProbeServers(t.Context()) })
	routines.Go(func() { actor(t.Context(), a) })
	t.Cleanup(func() { routines.Wait(); a.Close() })
	return a, log
}

func TestPausedServerDoesNotHideAListing(t *testing.T) {
	// With this many playlists, some requests are blocked on each server.
	renditions := strings.Fields("a b c d e f g h i j k l m n o p q r s t u v w")
	origin := &fakeOrigin{}
	a, log := startAudience(t, origin, func(ctx context.Context, a *Audience) { a.NewObserver("c", renditions).Run(ctx) })
	testenv.WaitUntil(t, time.Minute, "every playlist is blocked", func() bool { return origin.blockedCount.Load() > int64(len(renditions)) })
	origin.pausedHost.Store(strings.TrimPrefix(a.servers[0].url, "http://"))
	origin.entryCount.Store(1)

	// Without probes, a blocked request would end only after reloadTimeout.
	testenv.WaitUntil(t, reloadTimeout-3*time.Second, "every listed object was fetched", func() bool {
		paths := map[string]bool{}
		for _, fetch := range listEvents[history.ObjectFetch](log) {
			if fetch.Status == http.StatusOK {
				require.Equal(t, xxh3.HashString(fetch.Path), fetch.Hash)
				paths[fetch.Path] = true
			}
		}
		return len(paths) == 1+len(renditions) && paths["/hls/c/segments/source-0.ts"]
	})
	require.Empty(t, listEvents[history.ServerFault](log), "a failed probe must not excuse a late listing")
}

func TestViewerStartsBehindTheLiveEdgeAndStallsOnAFrozenPlaylist(t *testing.T) {
	origin := &fakeOrigin{}
	origin.entryCount.Store(5)
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	a, log := startAudience(t, origin, func(_ context.Context, a *Audience) { a.Watch(ctx, Viewer{Channel: "c", LinkRate: 2e6, Weight: 7}) })
	testenv.WaitUntil(t, time.Minute, "the 300 ms of media have been played", func() bool {
		fetches := listEvents[history.ObjectFetch](log)
		return len(fetches) == 3 && a.options.Clock.Now() > fetches[2].End+time.Second
	})
	leave()
	testenv.WaitUntil(t, time.Minute, "a stall is recorded", func() bool { return len(listEvents[history.ViewerStall](log)) > 0 })

	first, stall := listEvents[history.ObjectFetch](log)[0], listEvents[history.ViewerStall](log)[0]
	require.Equal(t, "/hls/c/segments/480p30-2.ts", first.Path)
	require.GreaterOrEqual(t, stall.Start, first.End+100*time.Millisecond)
	require.Equal(t, 7.0, stall.Weight)
}

func TestWaitingViewerStartsWithWhateverIsListed(t *testing.T) {
	origin := &fakeOrigin{}
	origin.entryCount.Store(1)
	_, log := startAudience(t, origin, func(ctx context.Context, a *Audience) {
		a.Watch(ctx, Viewer{Channel: "c", LinkRate: 1e8, IsCapped: true})
	})
	testenv.WaitUntil(t, time.Minute, "a segment is fetched", func() bool { return len(listEvents[history.ObjectFetch](log)) > 0 })
	require.Equal(t, "/hls/c/segments/480p30-0.ts", listEvents[history.ObjectFetch](log)[0].Path)
}

func TestListUsableVariants(t *testing.T) {
	for maxBandwidth, expected := range map[float64]string{7e6: "source", 1.4e6: "480p30", 1e6: "160p30", 1: "160p30"} {
		variants := listUsableVariants(multivariantText, maxBandwidth, false)
		require.Equal(t, expected, variants[len(variants)-1].rendition)
	}
	variants := listUsableVariants(multivariantText, 7e6, true)
	require.Equal(t, "480p30", variants[len(variants)-1].rendition)
}

func TestDigestReadsTheClaimOfASyntheticResult(t *testing.T) {
	result := synthetic.Generate(encoder.Description{
		SourceChecksum: 42, SourceSize: 3_000_000, Output: media.Output{Width: 640, Height: 360, Bitrate: 630_000},
	}, 1)
	var fetch history.ObjectFetch
	require.NoError(t, digestObject(strings.NewReader(string(result)), &fetch))
	require.Equal(t, history.ObjectFetch{Hash: xxh3.Hash(result), CRC: crc32.Checksum(result, castagnoli), Size: len(result), Claim: history.Claim{SourceHash: 42, Width: 640, Height: 360, Salt: 1}}, fetch)
}
