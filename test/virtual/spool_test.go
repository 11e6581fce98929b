package virtual

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive/bucket/s3test"
	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/operations/config"
)

// publishLargeSegments is publishSegments with segments of size bytes.
func (a *archiveCluster) publishLargeSegments(firstIndex, count, size int) {
	for index, start := 0, time.Now(); index < count; index++ {
		time.Sleep(time.Until(start.Add(time.Duration(index) * 4 * time.Second)))
		label := strconv.Itoa(1000 + firstIndex + index)
		content := strings.Repeat(label, size/len(label))
		require.Equal(a.t, 2, a.sendIngestRequest(http.MethodPut, fmt.Sprintf("first/%d?duration=4&source=1080p60", firstIndex+index), content)/100)
		a.saved = append(a.saved, content)
	}
}

func TestNarrowLinkCarriesEachFileOnce(t *testing.T) {
	t.Parallel()
	// A segment takes 2 s of the link alone, and 4 s of media.
	const segmentSize, linkRate, outageCount, laterCount = 2_000_000, 8e6, 8, 10
	testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
		a.setRecord(true)
		a.s3.IsRefusing.Store(true)
		a.publishLargeSegments(0, outageCount, segmentSize)
		time.Sleep(4 * time.Second)
		a.s3Host.SetRate(linkRate)
		a.s3.ReceivedBytes.Store(0)
		a.s3.IsRefusing.Store(false)
		a.publishLargeSegments(outageCount, laterCount, segmentSize)
		a.endBroadcast("first")
		ready := a.waitUntilReady(catalog.KindRecording, 1)[0]
		a.WaitUntil("the spool is empty", func() bool { return a.sumSpoolBytes() == 0 })
		// The link's queue can lock a connection out until it times out, but that one has sent little.
		require.Less(t, a.s3.ReceivedBytes.Load(), int64((outageCount+laterCount+2)*segmentSize))
		a.s3Host.SetRate(1e9)
		a.requireSources(ready, a.saved)
	})
}

func TestSlowUploadIsHedgedAndCompletes(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
		a.setRecord(true)
		a.s3Host.SetRate(1.6e6) // The segment takes 20 s.
		start := time.Now()
		a.publishLargeSegments(0, 1, 4_000_000)
		a.endBroadcast("first")
		ready := a.waitUntilReady(catalog.KindRecording, 1)[0]
		a.requireSources(ready, a.saved)
		require.Empty(t, a.s3.ListKeys("-source.ts"), "the recording has waited %v for the upload", time.Since(start))
		a.WaitUntil("the spool is empty", func() bool { return a.sumSpoolBytes() == 0 })
		require.EqualValues(t, 1, a.s3.SegmentPutCount.Load())
	})
}

func TestBucketThatDeniesAbsentKeysTakesRecordings(t *testing.T) {
	t.Parallel()
	s3 := new(s3test.Memory)
	s3.DeniesAbsentKeys.Store(true)
	testWithBucket(t, Options{}, s3, func(t *testing.T, a *archiveCluster) {
		a.setRecord(true)
		a.startBroadcast("first", 1)()
		a.requireSources(a.waitUntilReady(catalog.KindRecording, 1)[0], a.saved)
		require.Len(t, s3.ListKeys("-source.ts"), 1)
		require.Empty(t, a.listProblems())
	})
}

func TestStatusReportsAnUnreadableArchive(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
		a.setRecord(true)
		a.startBroadcast("first", 1)()
		ready := a.waitUntilReady(catalog.KindRecording, 1)[0]
		for _, deniedKey := range []string{"/", "-source.ts"} {
			a.s3.DeniedKey.Store(&deniedKey)
			require.Error(t, a.Admin.ExportRecording(t.Context(), ready.ID, "source.ts", io.Discard))
			time.Sleep(5 * time.Second)
			require.Equal(t, []string{"Archive failing"}, a.listProblems())
			a.s3.DeniedKey.Store(nil)
			a.WaitUntil("the archive has no problem", func() bool { return len(a.listProblems()) == 0 })
		}
		a.s3.IsVersioned.Store(true)
		time.Sleep(20 * time.Second)
		a.WaitUntil("the status reports the versioning", func() bool { return slices.Equal(a.listProblems(), []string{"Archive keeps purged files"}) })
	})
}

func TestMetricCountsMissingCopiesOfTheSpool(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{Configure: func(c *config.Config) { c.Archive.SpoolLimit = 32 << 10 }}, func(t *testing.T, a *archiveCluster) {
		a.setRecord(true)
		a.s3.IsRefusing.Store(true)
		a.startBroadcast("first", 4)() // The last two fit only on one server.
		time.Sleep(10 * time.Second)
		require.True(t, slices.ContainsFunc(a.Servers, func(s *Server) bool {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, s.URL+"/metrics", nil)
			request.Header.Set("Authorization", "Bearer "+adminToken)
			response, err := a.HTTPClient.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			text, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			return regexp.MustCompile(`\nsparecast_store_under_replicated_objects [1-9]`).Match(text)
		}))
	})
}
