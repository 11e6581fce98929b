package virtual

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive"
	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/operations/config"
)

// testWithSplitRecording has a ready recording whose first segment is in the bucket, which now
// refuses. The other 4 and its page are in the spool.
func testWithSplitRecording(t *testing.T, test func(*testing.T, *archiveCluster, archive.Summary)) {
	t.Parallel()
	testWithArchive(t, Options{Configure: func(c *config.Config) { c.Retention = time.Second }}, func(t *testing.T, a *archiveCluster) {
		a.setRecord(true)
		a.publishLargeSegments(0, 1, 6_000_000)
		a.WaitUntil("the bucket has the first segment", func() bool { return len(a.s3.ListKeys("-source.ts")) == 1 })
		a.s3.IsRefusing.Store(true)
		a.publishLargeSegments(1, 4, 10_000)
		a.endBroadcast("first")
		ready := a.waitUntilReady(catalog.KindRecording, 1)[0]
		time.Sleep(10 * time.Second)
		test(t, a, ready)
	})
}

// startSlowClip returns once the spool has files of a clip that still reads its first segment. Its status is 0 without a response.
func (a *archiveCluster) startSlowClip(ctx context.Context, parent archive.Summary) <-chan int {
	a.s3Host.SetRate(1e6)               // The first segment takes 48 s.
	a.s3.FailingPutCount.Store(1 << 30) // Writes continue to go to the spool.
	a.s3.IsRefusing.Store(false)
	initialSize, status := a.sumSpoolBytes(), make(chan int, 1)
	a.tasks.Go(func() { status <- a.requestClip(ctx, parent) })
	a.WaitUntil("the spool has files of the clip", func() bool { return a.sumSpoolBytes() > initialSize })
	return status
}

func (a *archiveCluster) requestClip(ctx context.Context, parent archive.Summary) (status int) {
	body := fmt.Sprintf(`{"recording": %q, "duration_seconds": 120}`, parent.ID)
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, a.Servers[0].URL+"/v1/channels/news/clips", strings.NewReader(body))
	request.Header = http.Header{"Authorization": {"Bearer " + adminToken}, "Content-Type": {"application/json"}}
	response, err := a.HTTPClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

// requireOnlyRecording waits for delay, and expects no clip, a spool of size bytes, and the whole recording.
func (a *archiveCluster) requireOnlyRecording(ready archive.Summary, size int64, delay time.Duration) {
	time.Sleep(delay)
	require.Equal(a.t, size, a.sumSpoolBytes())
	require.Empty(a.t, a.listItems(catalog.KindClip))
	a.s3Host.SetRate(1e9)
	a.s3.IsRefusing.Store(false)
	a.s3.FailingPutCount.Store(0)
	a.WaitUntil("the spool is empty", func() bool { return a.sumSpoolBytes() == 0 })
	a.requireSources(ready, a.saved)
}

func TestFailedClipLeavesNoFileInTheSpool(t *testing.T) {
	testWithSplitRecording(t, func(t *testing.T, a *archiveCluster, ready archive.Summary) {
		size := a.sumSpoolBytes()
		for range 3 {
			require.Equal(t, http.StatusServiceUnavailable, a.requestClip(t.Context(), ready))
		}
		a.requireOnlyRecording(ready, size, 5*time.Second)
	})
}

func TestClipOfADisconnectedClientLeavesNoFileInTheSpool(t *testing.T) {
	testWithSplitRecording(t, func(t *testing.T, a *archiveCluster, ready archive.Summary) {
		size := a.sumSpoolBytes()
		ctx, cancel := context.WithCancel(t.Context())
		status := a.startSlowClip(ctx, ready)
		cancel()
		require.Zero(t, <-status)
		a.requireOnlyRecording(ready, size, 5*time.Second)
	})
}

func TestClipOfACrashedServerLeavesNoFileInTheSpool(t *testing.T) {
	testWithSplitRecording(t, func(t *testing.T, a *archiveCluster, ready archive.Summary) {
		size := a.sumSpoolBytes()
		status := a.startSlowClip(t.Context(), ready)
		a.Servers[0].Kill()
		require.Zero(t, <-status)
		a.Servers[0].Start()
		a.requireOnlyRecording(ready, size, 40*time.Second)
	})
}

func TestSlowClipKeepsItsFilesInTheSpool(t *testing.T) {
	testWithSplitRecording(t, func(t *testing.T, a *archiveCluster, ready archive.Summary) {
		start := time.Now()
		require.Equal(t, http.StatusCreated, <-a.startSlowClip(t.Context(), ready))
		require.Greater(t, time.Since(start), 40*time.Second)
		a.s3Host.SetRate(1e9)
		a.requireSources(a.listItems(catalog.KindClip)[0], a.saved)
	})
}
