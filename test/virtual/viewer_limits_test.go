package virtual

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive/bucket/s3test"
	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/config"
)

func TestBlockingReloadsOfOnePlaylistShareACallToItsOwner(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
		const viewerCount = 2000
		finish := a.startBroadcast("first", 6)
		time.Sleep(18 * time.Second)
		owner := a.findOwner()
		origin := a.Servers[(slices.Index(a.Servers, owner)+1)%len(a.Servers)]
		sentBefore := owner.Host.CountSentBytes()
		var receivedBytes atomic.Int64
		var viewers sync.WaitGroup
		for range viewerCount {
			viewers.Go(func() {
				status, text := a.FetchURL(origin.URL+"/hls/news/source/index.m3u8?_HLS_msn=5", conditionTimeout)
				assert.Equal(t, http.StatusOK, status, text)
				receivedBytes.Add(int64(len(text)))
			})
		}
		viewers.Wait()
		sentBytes := owner.Host.CountSentBytes() - sentBefore
		finish()
		require.Less(t, sentBytes, receivedBytes.Load()/2, "the owner has sent %d bytes for %d reloads at another server", sentBytes, viewerCount)
	})
}

// It measures the heap of the process, so it runs beside no other test.
func TestSlowViewersOfALongRecordingStayWithinTheMemoryLimit(t *testing.T) {
	const viewerCount, memoryLimit, hourCount = 150, 400 << 20, 48
	var backup []byte
	s3 := new(s3test.Memory)
	testWithBucket(t, Options{}, s3, func(_ *testing.T, a *archiveCluster) {
		a.setRecord(true)
		a.startBroadcast("first", 2)()
		a.waitUntilReady(catalog.KindRecording, 1)
		backup = createBackup(a.Cluster)
	})
	// A page without a checksum is a run of lost segments, and needs no file.
	lostPages := strings.Repeat(fmt.Sprintf(`{"count":900,"duration_ns":%d,"checksum":"0"},`, time.Hour), hourCount)
	backup = regexp.MustCompile(`"pages":\s*\[`).ReplaceAll(backup, []byte(`"pages":[`+lostPages))
	testWithBucket(t, Options{Configure: func(c *config.Config) { c.Limits.Memory = memoryLimit }}, s3, func(t *testing.T, a *archiveCluster) {
		_, err := a.restoreIntoEmptyCluster(backup, failOnConflict)
		require.NoError(t, err)
		path := getTrackPath(a.waitUntilReady(catalog.KindRecording, 1)[0], "source")
		a.fetchOK(path)
		// The simulated network has no receive window, so only the flow control of HTTP/2 leaves the unread bytes in the server.
		transport := &http.Transport{DialContext: a.Clients.DialContext, Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 16 << 10}}
		transport.Protocols.SetUnencryptedHTTP2(true)
		defer transport.CloseIdleConnections()
		heapBefore := measureLiveHeap()
		for range viewerCount {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, a.Servers[0].URL+path, nil)
			require.NoError(t, err)
			response, err := transport.RoundTrip(request)
			require.NoError(t, err)
			defer response.Body.Close()
			require.Equal(t, http.StatusOK, response.StatusCode)
		}
		heldBytes := measureLiveHeap() - heapBefore
		require.Less(t, heldBytes, int64(memoryLimit/4), "%d viewers hold %d MiB", viewerCount, heldBytes>>20)
	})
}

// Each download from the archive holds 320 KiB.
func TestUnreadExportsStayWithinTheMemoryLimit(t *testing.T) {
	t.Parallel()
	const memoryLimit, exportBytes, windowSize = 400 << 20, 320 << 10, 1 << 10
	testWithArchive(t, Options{Configure: func(c *config.Config) { c.Limits.Memory = memoryLimit }}, func(t *testing.T, a *archiveCluster) {
		a.setRecord(true)
		a.startBroadcast("first", 2)()
		id := a.waitUntilReady(catalog.KindRecording, 1)[0].ID
		url := a.Servers[0].URL + "/v1/recordings/" + id + "/source.ts"
		ctx, endExports := context.WithCancel(t.Context())
		defer endExports()
		transport := &http.Transport{DialContext: a.Clients.DialContext, Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: windowSize}}
		transport.Protocols.SetUnencryptedHTTP2(true)
		defer transport.CloseIdleConnections()
		for range memoryLimit/exportBytes + 1 {
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+adminToken)
			response, err := transport.RoundTrip(request)
			require.NoError(t, err)
			defer response.Body.Close()
			if response.StatusCode == http.StatusServiceUnavailable {
				require.Equal(t, "1", response.Header.Get("Retry-After"))
				client, err := admin.NewClient(admin.ClientOptions{Servers: []string{a.Servers[0].URL}, Token: adminToken, HTTPClient: a.HTTPClient})
				require.NoError(t, err)
				start := time.Now()
				time.AfterFunc(5*time.Second, endExports)
				require.NoError(t, client.ExportRecording(t.Context(), id, "source.ts", io.Discard), "the client must wait for its turn")
				require.GreaterOrEqual(t, time.Since(start), 5*time.Second)
				require.NoError(t, a.Admin.ExportRecording(t.Context(), id, "source.ts", io.Discard))
				return
			}
			require.Equal(t, http.StatusOK, response.StatusCode)
			require.Greater(t, response.ContentLength, int64(8*windowSize), "the export must stay in progress")
		}
		require.Fail(t, fmt.Sprintf("none of %d unread exports was refused", memoryLimit/exportBytes+1))
	})
}

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}
