package push_test

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/push"
)

// slowLinks reads a body byte by byte, and then answers as a healthy server.
type slowLinks struct {
	uploadCount atomic.Int64
	getByteTime func(host string, uploadCount int64) time.Duration
}

func (l *slowLinks) RoundTrip(r *http.Request) (*http.Response, error) {
	l.uploadCount.Add(1)
	defer l.uploadCount.Add(-1)
	for range r.ContentLength {
		if !monotonic.Sleep(r.Context(), l.getByteTime(r.URL.Host, l.uploadCount.Load())) {
			return nil, r.Context().Err()
		}
		_, _ = io.CopyN(io.Discard, r.Body, 1)
	}
	return fakeCluster{r.URL.Host: healthyServer}.RoundTrip(r)
}

// measureUploads returns the time that segments of 100 bytes take.
func measureUploads(t *testing.T, broadcast *push.Publisher, segmentCount int) time.Duration {
	start := time.Now()
	for range segmentCount {
		_, err := broadcast.Publish(t.Context(), push.Segment{Data: make([]byte, 100)})
		require.NoError(t, err)
	}
	return time.Since(start)
}

func TestServerWithASlowLinkIsLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		broadcast, _ := newPublisher(t, &slowLinks{getByteTime: func(host string, _ int64) time.Duration {
			return map[string]time.Duration{"a": 160 * time.Millisecond, "b": 25 * time.Millisecond}[host]
		}})
		require.Less(t, measureUploads(t, broadcast, 1), 6*time.Second)
		require.Equal(t, 2500*time.Millisecond, measureUploads(t, broadcast, 1))
	})
}

func TestNarrowUplinkIsRarelyShared(t *testing.T) {
	for byteTime, maxOverhead := range map[time.Duration]float64{38 * time.Millisecond: 0, 60 * time.Millisecond: 0.05} {
		synctest.Test(t, func(t *testing.T) {
			broadcast, _ := newPublisher(t, &slowLinks{getByteTime: func(_ string, uploadCount int64) time.Duration { return time.Duration(uploadCount) * byteTime }})
			require.LessOrEqual(t, float64(measureUploads(t, broadcast, 20))/float64(2000*byteTime)-1, maxOverhead)
		})
	}
}

// balancer sends its first two requests to a paused server.
type balancer struct{ requestCount atomic.Int64 }

func (b *balancer) RoundTrip(r *http.Request) (*http.Response, error) {
	server := healthyServer
	if b.requestCount.Add(1) <= 2 {
		server.delay = time.Hour
	}
	return fakeCluster{r.URL.Host: server}.RoundTrip(r)
}

func TestOnlyURLIsTriedAgainInParallel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		broadcast, err := push.New(push.Options{
			Servers: []string{"http://balancer"}, Channel: "arena", StreamKey: "key", HTTPClient: &http.Client{Transport: &balancer{}},
		})
		require.NoError(t, err)
		require.Equal(t, 2*time.Second, measureUploads(t, broadcast, 1))
	})
}

func TestOnlyURLWithAUsualDelayGetsOneUploadPerSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bufferingProxy := healthyServer
		bufferingProxy.delay = 2500 * time.Millisecond
		attemptCounts := make([]int, 4)
		broadcast, err := push.New(push.Options{
			Servers: []string{"http://proxy"}, Channel: "arena", StreamKey: "key", HTTPClient: &http.Client{Transport: fakeCluster{"proxy": bufferingProxy}},
			OnAttempt: func(attempt push.Attempt) { attemptCounts[attempt.Index]++ },
		})
		require.NoError(t, err)
		measureUploads(t, broadcast, 4)
		require.Equal(t, []int{1, 1, 1}, attemptCounts[1:])
	})
}

// noticeLog records the notices, and passes the uploads on.
type noticeLog struct {
	slowLinks
	urls chan string
}

func (l *noticeLog) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodGet {
		l.urls <- r.URL.String()
	}
	return l.slowLinks.RoundTrip(r)
}

func TestSlowUploadIsAnnouncedThroughAnotherServer(t *testing.T) {
	for byteTime, expectedCount := range map[time.Duration]int{5 * time.Millisecond: 0, 15 * time.Millisecond: 1} {
		synctest.Test(t, func(t *testing.T) {
			log := &noticeLog{slowLinks: slowLinks{getByteTime: func(string, int64) time.Duration { return byteTime }}, urls: make(chan string, 10)}
			broadcast, _ := newPublisher(t, log)
			measureUploads(t, broadcast, 2)
			require.Len(t, log.urls, expectedCount)
			if expectedCount > 0 {
				require.Regexp(t, `^http://b/v1/ingest/\w+\?uploading=\w+$`, <-log.urls)
			}
		})
	}
}
