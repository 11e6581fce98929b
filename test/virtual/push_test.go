package virtual

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/push"
)

// runPush publishes a single GOP of 30 frames per second to the channel news, as `sparecast push --takeover` does.
func runPush(ctx context.Context, c *Cluster, client *http.Client, streamKey string, frameCount int64) error {
	input := mpegts.Stream{Layout: mpegts.NewLayout(0, false)}
	for index := range frameCount {
		input.Video = append(input.Video, mpegtstest.NewVideoFrame(index*3000, index*3000, index == 0, 100))
	}
	broadcast, err := push.New(push.Options{Servers: []string{c.Servers[0].URL}, Channel: "news", StreamKey: streamKey, HTTPClient: client, IsTakeover: true})
	if err != nil {
		return err
	}
	source, err := broadcast.NewStreamSource(ctx, bytes.NewReader(mpegts.Mux(nil, input)), nil)
	if err != nil {
		return err
	}
	return broadcast.Run(ctx, source)
}

// uploadProxy passes each upload to onUpload before it forwards it.
type uploadProxy struct {
	http.RoundTripper
	onUpload func(*http.Request)
}

func (p uploadProxy) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPut {
		p.onUpload(request)
	}
	return p.RoundTripper.RoundTrip(request)
}

func newProxyClient(c *Cluster, onUpload func(*http.Request)) *http.Client {
	return &http.Client{Transport: uploadProxy{c.HTTPClient.Transport, onUpload}}
}

func TestDelayedFirstSegmentOfPushReplacesNoLaterBroadcast(t *testing.T) {
	t.Parallel()
	for name, segmentCount := range map[string]int64{"with a saved segment": 2, "without one": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				streamKey := createChannel(c, "news")
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				var delayed *http.Request
				require.ErrorIs(t, runPush(ctx, c, newProxyClient(c, func(request *http.Request) {
					body, _ := io.ReadAll(request.Body)
					delayed = request.Clone(t.Context())
					delayed.Body = io.NopCloser(bytes.NewReader(body))
					cancel()
				}), streamKey, 90), context.Canceled)
				time.Sleep(time.Second)
				later := sendBurst(c, c.Servers[1], "news", streamKey, segmentCount)
				time.Sleep(2 * time.Second)
				response, err := c.HTTPClient.Do(delayed)
				require.NoError(t, err)
				response.Body.Close()
				require.Contains(t, []int{http.StatusCreated, http.StatusGone}, response.StatusCode)
				later.writer.Close()
				require.Regexp(t, "^200 ", <-later.answer)
			})
		})
	}
}

func TestFutureStartRevisionExcludesNoSuccessor(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		streamKey := createChannel(c, "news")
		client := newProxyClient(c, func(request *http.Request) { request.Header.Set(httpapi.StartRevisionHeader, "1000000000") })
		require.NoError(t, runPush(t.Context(), c, client, streamKey, 90))
		later := sendBurst(c, c.Servers[1], "news", streamKey, 1)
		later.writer.Close()
		require.Regexp(t, "^200 ", <-later.answer)
	})
}

func TestPushThatResumesInsideAGOPRepeatsItsPreroll(t *testing.T) {
	t.Parallel()
	// The playlists are live, have ended, and have been removed.
	for _, pause := range []time.Duration{10 * time.Second, 35 * time.Second, time.Minute} {
		t.Run(pause.String(), func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				streamKey := createChannel(c, "news")
				time.AfterFunc(6*time.Second, func() { time.AfterFunc(pause, ClientPartition.Inject(c, c.Servers[0])) })
				require.NoError(t, runPush(t.Context(), c, c.HTTPClient, streamKey, 360))
				require.Equal(t, 3, strings.Count(fetchSourcePlaylist(c, "news"), "#EXTINF"), "listed segments of the GOP")
			})
		})
	}
}

// prerollIgnoringProxy takes the index of each upload that got 412, as a parallel attempt on a server of release 0.3.0 does.
type prerollIgnoringProxy struct {
	http.RoundTripper
	segment []byte // Starts with a keyframe, because this release saves no other.
}

func (p prerollIgnoringProxy) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method != http.MethodPut {
		return p.RoundTripper.RoundTrip(request)
	}
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	sendUpload := func(query string) (*http.Response, error) {
		upload := request.Clone(request.Context())
		upload.URL.RawQuery, upload.Body, upload.ContentLength = query, io.NopCloser(bytes.NewReader(body)), int64(len(body))
		return p.RoundTripper.RoundTrip(upload)
	}
	response, err := sendUpload(request.URL.RawQuery)
	if err == nil && response.StatusCode == http.StatusPreconditionFailed {
		body = p.segment
		if saved, err := sendUpload(""); err == nil {
			saved.Body.Close()
		}
	}
	return response, err
}

func TestPushContinuesIfAnotherAttemptSavesTheRefusedSegment(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		streamKey := createChannel(c, "news")
		time.AfterFunc(6*time.Second, func() { time.AfterFunc(35*time.Second, ClientPartition.Inject(c, c.Servers[0])) })
		require.NoError(t, runPush(t.Context(), c, &http.Client{Transport: prerollIgnoringProxy{c.HTTPClient.Transport, mpegtstest.NewSegment(t, 0, 10)}}, streamKey, 360))
		require.Equal(t, 4, strings.Count(fetchSourcePlaylist(c, "news"), "#EXTINF"), "the refused segment and the 3 segments of the GOP")
	})
}

// receiptLosingProxy fails the first upload of index 1 after it has been saved, and all requests during the following outage.
type receiptLosingProxy struct {
	http.RoundTripper
	outage  time.Duration
	endTime atomic.Pointer[time.Time]
}

func (p *receiptLosingProxy) RoundTrip(request *http.Request) (*http.Response, error) {
	if endTime := p.endTime.Load(); endTime != nil && time.Now().Before(*endTime) {
		return nil, io.ErrUnexpectedEOF
	}
	response, err := p.RoundTripper.RoundTrip(request)
	if err == nil && strings.HasSuffix(request.URL.Path, "/1") && p.endTime.CompareAndSwap(nil, new(time.Now().Add(p.outage))) {
		response.Body.Close()
		return nil, io.ErrUnexpectedEOF
	}
	return response, err
}

func TestPushContinuesAfterItsUnconfirmedSegmentHasExpired(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{time.Minute, 5 * time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				client := &http.Client{Transport: &receiptLosingProxy{RoundTripper: c.HTTPClient.Transport, outage: outage}}
				require.NoError(t, runPush(t.Context(), c, client, createChannel(c, "news"), 360))
				require.Equal(t, 3, strings.Count(fetchSourcePlaylist(c, "news"), "#EXTINF"), "listed segments of the GOP")
			})
		})
	}
}

func TestTimestampsContinueInATakeoverByPush(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		streamKey := createChannel(c, "news")
		first := sendBurst(c, c.Servers[1], "news", streamKey, 2)
		time.Sleep(time.Second)
		saveNextSegment := sync.OnceFunc(func() {
			_, _ = first.writer.Write(mpegtstest.NewSegment(t, 2, 10))
			time.Sleep(300 * time.Millisecond)
		})
		require.NoError(t, runPush(t.Context(), c, newProxyClient(c, func(*http.Request) { saveNextSegment() }), streamKey, 240))
		startTicks := fetchStartTicks(t, c)
		require.Len(t, startTicks, 5, "three segments of the stream, including its unsaved end, and two of push")
		for index, ticks := range startTicks {
			require.Equal(t, startTicks[0]+int64(index)*4*media.TicksPerSecond, ticks)
		}
	})
}
