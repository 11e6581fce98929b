package push_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/push"
)

// fakeServer answers after delay. Status 0 is a connection failure.
type fakeServer struct {
	delay  time.Duration
	status int
	body   string
}

// fakeCluster is an http.RoundTripper over servers by host name. Like release 0.4, they have no route for a hedge's query.
type fakeCluster map[string]fakeServer

func (c fakeCluster) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodHead && c[r.URL.Host].delay < time.Hour { // A longer delay is a pause.
		return &http.Response{StatusCode: http.StatusMethodNotAllowed, Body: http.NoBody}, nil
	}
	if r.Body != nil {
		_, _ = io.Copy(io.Discard, r.Body)
	}
	server := c[r.URL.Host]
	select {
	case <-r.Context().Done():
		return nil, r.Context().Err()
	case <-time.After(server.delay):
	}
	if server.status == 0 {
		return nil, errors.New("connection refused")
	}
	return &http.Response{StatusCode: server.status, Body: io.NopCloser(strings.NewReader(server.body))}, nil
}

var healthyServer = fakeServer{status: http.StatusCreated, body: `{"sequence":7}`}

// newPublisher returns a publisher to the servers a and b, and the log of its attempts.
func newPublisher(t *testing.T, cluster http.RoundTripper) (*push.Publisher, *[]string) {
	var log []string
	start := time.Now()
	broadcast, err := push.New(push.Options{
		Servers: []string{"http://a", "http://b"}, Channel: "arena", StreamKey: "key", HTTPClient: &http.Client{Transport: cluster},
		OnAttempt: func(a push.Attempt) {
			log = append(log, fmt.Sprintf("%s %d %s %v-%v %d", a.Method, a.Index, a.Server[len("http://"):], a.StartTime.Sub(start), a.EndTime.Sub(start), a.Status))
		},
	})
	require.NoError(t, err)
	return broadcast, &log
}

func TestPublishersOfAFailedServerSpreadAndBackOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers, countsBySecondServer := []string{"http://a", "http://b", "http://c", "http://d", "http://e"}, map[string]int{}
		for index := range 8 {
			var attempts []push.Attempt
			broadcast, err := push.New(push.Options{
				Servers: servers, FirstServerIndex: index * len(servers), Channel: "arena", StreamKey: "key",
				HTTPClient: &http.Client{Transport: fakeCluster{}}, OnAttempt: func(a push.Attempt) { attempts = append(attempts, a) },
			})
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
			_, err = broadcast.Publish(ctx, push.Segment{Data: []byte("bytes")})
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.Len(t, attempts, 3)
			require.Equal(t, "http://a", attempts[0].Server)
			countsBySecondServer[attempts[1].Server]++
		}
		require.Equal(t, map[string]int{"http://b": 2, "http://c": 2, "http://d": 2, "http://e": 2}, countsBySecondServer)
	})
}

func TestFailover(t *testing.T) {
	slowServer := fakeServer{delay: 3 * time.Second, status: http.StatusCreated, body: healthyServer.body}
	for name, scenario := range map[string]struct {
		cluster  fakeCluster
		expected []string
	}{
		"crashed":     {fakeCluster{"b": healthyServer}, []string{"PUT 0 a 0s-0s 0", "PUT 0 b 0s-0s 201", "PUT 1 b 0s-0s 201"}},
		"unavailable": {fakeCluster{"a": {status: 503}, "b": healthyServer}, []string{"PUT 0 a 0s-0s 503", "PUT 0 b 0s-0s 201", "PUT 1 b 0s-0s 201"}},
		"paused":      {fakeCluster{"a": {delay: time.Hour}, "b": healthyServer}, []string{"PUT 0 b 1s-1s 201", "PUT 0 a 0s-1s 0", "PUT 1 b 1s-1s 201"}},
		"all slow":    {fakeCluster{"a": slowServer, "b": slowServer}, []string{"PUT 0 a 0s-3s 201", "PUT 0 b 1s-3s 0", "PUT 1 a 3s-6s 201", "PUT 1 b 4s-6s 0"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				broadcast, log := newPublisher(t, scenario.cluster)
				for range 2 {
					sequence, err := broadcast.Publish(t.Context(), push.Segment{Data: []byte("bytes")})
					require.NoError(t, err)
					require.EqualValues(t, 7, sequence)
				}
				require.Equal(t, scenario.expected, *log)
			})
		})
	}
}

func TestRefusalIsNotRetried(t *testing.T) {
	broadcast, log := newPublisher(t, fakeCluster{"a": {status: 409, body: `{"error":"skipped","expected_index":3}`}})
	_, err := broadcast.Publish(t.Context(), push.Segment{})
	refusal, _ := errors.AsType[*push.RefusedError](err)
	require.Equal(t, &push.RefusedError{Status: 409, Message: "skipped", ExpectedIndex: 3}, refusal)
	require.Len(t, *log, 1)
	require.Zero(t, broadcast.GetNextIndex())
}

func TestStalledAttemptsTimeOutAndAreRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		broadcast, log := newPublisher(t, fakeCluster{"a": {delay: time.Hour}, "b": {delay: time.Hour}})
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		_, err := broadcast.Publish(ctx, push.Segment{Data: []byte("bytes")})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Len(t, *log, 4)
		require.Equal(t, []string{"PUT 0 a 0s-10s 0", "PUT 0 b 500ms-11s 0"}, (*log)[:2])
	})
}

func TestRunPacesAndEndsTheBroadcast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		broadcast, log := newPublisher(t, fakeCluster{"a": healthyServer})
		ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second)
		defer cancel()
		require.NoError(t, broadcast.Run(ctx, &push.SyntheticSource{Source: "1080p60", SegmentSize: 10}))
		require.Equal(t, []string{"PUT 0 a 0s-0s 201", "PUT 1 a 4s-4s 201", "PUT 2 a 8s-8s 201", "DELETE 3 a 9s-9s 201"}, *log)
	})
}

func TestSyntheticSegmentsDependOnSeedAndIndex(t *testing.T) {
	generate := func(seed uint64, index int64) []byte {
		return (&push.SyntheticSource{SegmentSize: 1001, Seed: seed}).GenerateSegment(nil, index).Data
	}
	require.Len(t, generate(1, 0), 1001)
	require.Equal(t, generate(1, 0), generate(1, 0))
	require.NotEqual(t, generate(1, 0), generate(1, 1))
	require.NotEqual(t, generate(1, 0), generate(2, 0))
}

func TestStreamSourceContinuesTheChannelsTimestamps(t *testing.T) {
	const defaultTicks = 10 * media.TicksPerSecond
	for answer, expectedTicks := range map[fakeServer]int64{
		{status: http.StatusOK, body: `{"end_ticks":8589934000}`}: 8589934000,
		{status: http.StatusOK, body: `{}`}:                       defaultTicks,
		{status: http.StatusMethodNotAllowed}:                     defaultTicks,
	} {
		broadcast, _ := newPublisher(t, fakeCluster{"b": answer}) // Server a is down.
		source, err := broadcast.NewStreamSource(t.Context(), bytes.NewReader(mpegtstest.NewSegment(t, 0, 10)), nil)
		require.NoError(t, err)
		segment, err := source.ReadSegment()
		require.NoError(t, err)
		info, err := mpegts.Probe(segment.Data)
		require.NoError(t, err)
		require.Equal(t, expectedTicks, info.StartTicks)
	}
}

func TestStreamSourceContinuesTheChannelsPTSDelay(t *testing.T) {
	broadcast, _ := newPublisher(t, fakeCluster{"a": {status: http.StatusOK, body: `{"end_ticks":900000,"pts_delay":13200}`}})
	source, err := broadcast.NewStreamSource(t.Context(), bytes.NewReader(mpegtstest.NewSegment(t, 0, 10)), nil)
	require.NoError(t, err)
	segment, err := source.ReadSegment()
	require.NoError(t, err)
	first := mpegtstest.ReadFrames(t, segment.Data).Video[0]
	require.EqualValues(t, 13200, first.PTS-first.DTS)
}

func TestStreamSourceLoopsWithADiscontinuity(t *testing.T) {
	data := mpegtstest.NewSegment(t, 0, 10)
	file := bytes.NewReader(data)
	broadcast, _ := newPublisher(t, fakeCluster{"a": {status: http.StatusOK, body: "{}"}})
	source, err := broadcast.NewStreamSource(t.Context(), file, func() error {
		_, err := file.Seek(0, io.SeekStart)
		return err
	})
	require.NoError(t, err)
	for index := range 3 {
		segment, err := source.ReadSegment()
		require.NoError(t, err)
		require.Equal(t, 4*time.Second, segment.Duration)
		require.Equal(t, index > 0, segment.Discontinuity)
		require.Len(t, mpegtstest.ReadFrames(t, segment.Data).Audio, len(mpegtstest.ReadFrames(t, data).Audio))
	}
}

// congestedCluster refuses the attempts that are marked as hedges.
type congestedCluster struct{ fakeCluster }

func (c congestedCluster) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Header.Get("Sparecast-Hedge") == "true" && r.Header.Get("Expect") == "100-continue" {
		return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
	}
	return c.fakeCluster.RoundTrip(r)
}

func TestCongestedServersGetOneUploadUnlessTheFirstStaysSilent(t *testing.T) {
	for firstDelay, expectedServer := range map[time.Duration]string{5 * time.Second: "a", time.Hour: "b"} {
		synctest.Test(t, func(t *testing.T) {
			first := healthyServer
			first.delay = firstDelay
			broadcast, log := newPublisher(t, congestedCluster{fakeCluster{"a": first, "b": healthyServer}})
			start := time.Now()
			_, err := broadcast.Publish(t.Context(), push.Segment{Data: []byte("bytes")})
			require.NoError(t, err)
			require.Less(t, time.Since(start), 7*time.Second)
			require.Regexp(t, `^(PUT 0 b \S+ 503,)+PUT 0 `+expectedServer+` \S+ 201`, strings.Join(*log, ","))
		})
	}
}

func TestRefusedHedgesBackOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := healthyServer
		first.delay = 2800 * time.Millisecond
		cluster := fakeCluster{"a": first, "b": healthyServer}
		broadcast, log := newPublisher(t, congestedCluster{cluster})
		for _, delay := range []time.Duration{first.delay, first.delay, 0, 1200 * time.Millisecond, 5800 * time.Millisecond} {
			first.delay = delay
			cluster["a"] = first
			_, err := broadcast.Publish(t.Context(), push.Segment{Data: []byte("bytes")})
			require.NoError(t, err)
		}
		require.Equal(t, []string{
			"PUT 0 b 1s-1s 503", "PUT 0 b 2s-2s 503", "PUT 0 a 0s-2.8s 201",
			"PUT 1 b 3.8s-3.8s 503", "PUT 1 b 4.8s-4.8s 503", "PUT 1 a 2.8s-5.6s 201",
			"PUT 2 a 5.6s-5.6s 201", "PUT 3 b 6.6s-6.6s 503", "PUT 3 a 5.6s-6.8s 201",
			"PUT 4 b 7.8s-7.8s 503", "PUT 4 b 8.8s-8.8s 503", "PUT 4 b 10.3s-10.3s 503", "PUT 4 a 6.8s-12.6s 201",
		}, *log)
	})
}

func TestFailureOfTheFirstAttemptEndsTheHedgeBackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		broadcast, log := newPublisher(t, congestedCluster{fakeCluster{"a": {delay: 2600 * time.Millisecond}, "b": healthyServer}})
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, _ = broadcast.Publish(ctx, push.Segment{Data: []byte("bytes")})
		require.Regexp(t, `PUT 0 a 0s-2.6s 0,PUT 0 . 2.625s-`, strings.Join(*log, ","))
	})
}
