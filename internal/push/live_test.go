package push_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/push"
)

// runUntilStop pipes 8 s of video, and stops the publisher after 1 s.
func runUntilStop(t *testing.T, broadcast *push.Publisher) error {
	reader, writer := io.Pipe()
	defer writer.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	return broadcast.RunLive(ctx, io.MultiReader(bytes.NewReader(slices.Concat(mpegtstest.NewSegment(t, 0, 10), mpegtstest.NewSegment(t, 1, 10))), reader))
}

func TestStopUploadsTheFramesThatWereRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		broadcast, log := newPublisher(t, fakeCluster{"a": healthyServer})
		require.NoError(t, runUntilStop(t, broadcast))
		require.Equal(t, []string{"PUT 0 a 0s-0s 201", "PUT 1 a 1s-1s 201", "DELETE 2 a 1s-1s 201"}, (*log)[1:])
	})
}

// FFmpeg declares no length for a video PES packet, so only the stuffing after a frame shows that it is complete.
func TestStopSavesOnlyCompleteFrames(t *testing.T) {
	stream := mpegts.Stream{Layout: mpegts.NewLayout(0, false)}
	for index := range int64(3) {
		stream.Video = append(stream.Video, mpegtstest.NewVideoFrame(index*3000, index*3000, index == 0, 70_000))
	}
	data := mpegts.Mux(nil, stream)
	for missingSize, expectedCount := range map[int]int{0: 3, mpegts.PacketSize: 2, 100: 2} {
		source, err := push.NewStreamSource(io.MultiReader(bytes.NewReader(data[:len(data)-missingSize]), iotest.ErrReader(push.ErrStopped)), nil, nil)
		require.NoError(t, err)
		segment, err := source.ReadSegment()
		require.NoError(t, err)
		require.Len(t, mpegtstest.ReadFrames(t, segment.Data).Video, expectedCount, "%d bytes are missing", missingSize)
		_, err = source.ReadSegment()
		require.Equal(t, io.EOF, err)
	}
}

func TestStopFailsIfFramesStayUnsaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		broadcast, _ := newPublisher(t, fakeCluster{"a": {status: http.StatusServiceUnavailable}})
		require.ErrorContains(t, runUntilStop(t, broadcast), "not saved within 10s")
	})
}

func TestReadErrorKeepsTheEarlierFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		broadcast, _ := newPublisher(t, fakeCluster{"a": healthyServer})
		input := bytes.NewReader(slices.Concat(mpegtstest.NewSegment(t, 0, 10), mpegtstest.NewSegment(t, 1, 10)))
		require.ErrorIs(t, broadcast.RunLive(t.Context(), io.MultiReader(input, iotest.ErrReader(io.ErrClosedPipe))), io.ErrClosedPipe)
		require.EqualValues(t, 2, broadcast.GetNextIndex())
	})
}

// runRealTimeInput writes a segment every interval, in 8 parts. It returns the longest time for which a write blocked.
func runRealTimeInput(t *testing.T, broadcast *push.Publisher, segmentCount int64, interval time.Duration) (longest time.Duration) {
	reader, writer := io.Pipe()
	go func() {
		defer writer.Close()
		for index := range segmentCount {
			data := mpegtstest.NewSegment(t, index, 10)
			for part := range slices.Chunk(data, (len(data)+7)/8) {
				time.Sleep(interval / 8)
				start := time.Now()
				_, _ = writer.Write(part)
				longest = max(longest, time.Since(start))
			}
		}
	}()
	require.NoError(t, broadcast.RunLive(t.Context(), reader))
	require.Equal(t, segmentCount, broadcast.GetNextIndex())
	return longest
}

func TestPipeIsReadDuringSlowRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slowServer := healthyServer
		slowServer.delay = 2 * time.Second
		broadcast, _ := newPublisher(t, fakeCluster{"a": {delay: time.Hour}, "b": slowServer})
		require.Zero(t, runRealTimeInput(t, broadcast, 10, 4*time.Second))
	})
}

func TestPipeWithAFastClockIsNeverBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		broadcast, _ := newPublisher(t, fakeCluster{"a": healthyServer})
		require.Zero(t, runRealTimeInput(t, broadcast, 1500, 4*time.Second-3600*time.Microsecond))
	})
}

func TestPipeThatIsFasterThanRealTimeIsPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		broadcast, _ := newPublisher(t, fakeCluster{"a": healthyServer})
		start := time.Now()
		runRealTimeInput(t, broadcast, 100, 3600*time.Millisecond)
		require.Equal(t, 99*4*time.Second, time.Since(start))
	})
}

func TestRefusalEndsTheReadingOfAPipe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		broadcast, _ := newPublisher(t, fakeCluster{"a": {status: http.StatusUnauthorized}})
		start := time.Now()
		require.ErrorContains(t, runUntilStop(t, broadcast), "status 401")
		require.Zero(t, time.Since(start))
	})
}

// recoveringCluster fails until recoveryTime, and then records the first DTS of each upload.
type recoveringCluster struct {
	recoveryTime time.Time
	startTicks   []int64
}

func (c *recoveringCluster) RoundTrip(r *http.Request) (*http.Response, error) {
	if time.Now().Before(c.recoveryTime) {
		return nil, io.ErrUnexpectedEOF
	}
	if r.Method == http.MethodPut {
		data, _ := io.ReadAll(r.Body)
		info, _ := mpegts.Probe(data)
		c.startTicks = append(c.startTicks, info.StartTicks)
	}
	return fakeCluster{r.URL.Host: {status: http.StatusOK, body: `{"sequence":7,"end_ticks":5000000}`}}.RoundTrip(r)
}

func TestPipeIsReadDuringAnOutageAtItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &recoveringCluster{recoveryTime: time.Now().Add(10 * time.Second)}
		broadcast, _ := newPublisher(t, cluster)
		require.Zero(t, runRealTimeInput(t, broadcast, 4, 4*time.Second))
		require.Equal(t, []int64{5_000_000, 5_360_000, 5_720_000, 6_080_000}, cluster.startTicks)
	})
}

// measureBlockedWrites pipes 30 frames per second for duration, and returns the longest time for which a write blocked.
func measureBlockedWrites(t *testing.T, broadcast *push.Publisher, gopLength int64, duration time.Duration) (longest time.Duration) {
	reader, writer := io.Pipe()
	go func() {
		defer writer.Close()
		for index := range int64(30 * duration / time.Second) {
			time.Sleep(time.Second / 30)
			frame, start := mpegtstest.NewVideoFrame(index*3000, index*3000, index%gopLength == 0, 10), time.Now()
			_, _ = writer.Write(mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(0, false), Video: []media.Sample{frame}}))
			longest = max(longest, time.Since(start))
		}
	}()
	require.NoError(t, broadcast.RunLive(t.Context(), reader))
	return longest
}

// The outage also delays the timeline, for which the first segment waits.
func TestPipeIsReadThroughAnOutageOfTwoMinutesWithAnyGOP(t *testing.T) {
	for _, gopLength := range []int64{60, 68, 75, 300} {
		synctest.Test(t, func(t *testing.T) {
			broadcast, err := push.New(push.Options{
				Servers: []string{"http://a"}, Channel: "news", StreamKey: "key", IsTakeover: true,
				HTTPClient: &http.Client{Transport: &recoveringCluster{recoveryTime: time.Now().Add(2 * time.Minute)}},
			})
			require.NoError(t, err)
			require.Zero(t, measureBlockedWrites(t, broadcast, gopLength, 130*time.Second), "GOPs of %d frames", gopLength)
		})
	}
}
