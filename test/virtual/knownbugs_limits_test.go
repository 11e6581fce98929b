package virtual

import (
	"bufio"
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
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// Each waiting request has its own call to the owner, so a listing causes a burst that delays the probes between servers.
func TestBlockingReloadsOfOnePlaylistShareACallToItsOwner(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `the owner has sent \d+ bytes for 2000 reloads`, func(t *testing.T) {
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
	})
}

// Each request renders its own copy of the playlist, and no limit counts those bytes.
func TestSlowViewersOfALongRecordingStayWithinTheMemoryLimit(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `viewers hold \d+ MiB`, func(t *testing.T) {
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
			heapBefore := measureLiveHeap()
			for range viewerCount {
				connection, err := a.Clients.DialContext(t.Context(), "tcp", a.Servers[0].Config.Listen.HTTP)
				require.NoError(t, err)
				defer connection.Close()
				_, err = fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: origin\r\n\r\n", path)
				require.NoError(t, err)
				_, err = bufio.NewReader(connection).ReadString('\n') // The viewer reads only the start.
				require.NoError(t, err)
			}
			heldBytes := measureLiveHeap() - heapBefore
			require.Less(t, heldBytes, int64(memoryLimit), "%d viewers hold %d MiB", viewerCount, heldBytes>>20)
		})
	})
}

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// countAdmittedStarts starts channelCount broadcasts at once. Each is admitted before its first segment is complete.
func countAdmittedStarts(c *Cluster, channelCount int) int {
	var requests []*http.Request
	for index := range channelCount {
		name := fmt.Sprint("channel-", index)
		url := fmt.Sprintf("%s/v1/ingest/%s/b/0?duration=4&source=1080p60", c.Servers[index%len(c.Servers)].URL, name)
		request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPut, url, nil)
		require.NoError(c.t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + createChannel(c, name)}, "Content-Type": {"application/octet-stream"}}
		requests = append(requests, request)
	}
	var admittedCount atomic.Int64
	var publishers sync.WaitGroup
	for _, request := range requests {
		reader, writer := io.Pipe()
		request.Body, request.ContentLength = reader, 1
		publishers.Go(func() {
			time.Sleep(2 * time.Second)
			_, _ = writer.Write([]byte("a")) // It fails after a refusal.
			writer.Close()
		})
		publishers.Go(func() {
			if response, err := c.HTTPClient.Do(request); err == nil {
				if response.Body.Close(); response.StatusCode == http.StatusCreated {
					admittedCount.Add(1)
				}
			}
		})
	}
	publishers.Wait()
	return int(admittedCount.Load())
}
