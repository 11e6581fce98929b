package virtual

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/push"
)

// startLivePush publishes primaryEncoder to the channel news in low latency mode, as `sparecast push news -` does.
func startLivePush(c *Cluster, client *http.Client, duration time.Duration) (result <-chan error) {
	broadcast, err := push.New(push.Options{Servers: c.ListURLs(), Channel: "news", StreamKey: setLatencyMode(c, channel.LatencyLow), HTTPClient: client})
	require.NoError(c.t, err)
	return startLiveEncoder(c, broadcast, primaryEncoder, duration)
}

func startLiveEncoder(c *Cluster, broadcast *push.Publisher, encoder testEncoder, duration time.Duration) (result <-chan error) {
	reader, writer := io.Pipe()
	go func() {
		encoder.writeFrames(c.t.Context(), writer, duration)
		writer.Close()
	}()
	done := make(chan error, 1)
	c.tasks.Go(func() {
		done <- broadcast.RunLive(c.t.Context(), reader)
		reader.Close()
	})
	return done
}

func TestPushThatTakesOverKeepsThePartsOfThePlaylists(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		streamKey := setLatencyMode(c, channel.LatencyLow)
		backupEncoder.startEncoder(c, c.Servers[0], "news", streamKey, time.Minute)
		viewer := newPartViewer(c)
		setLatencyMode(c, channel.LatencyStandard)
		broadcast, err := push.New(push.Options{Servers: c.ListURLs(), Channel: "news", StreamKey: streamKey, HTTPClient: c.HTTPClient, IsTakeover: true})
		require.NoError(t, err)
		result := startLiveEncoder(c, broadcast, testEncoder{name: 'l', keyframeInterval: 10 * time.Second}, 16*time.Second)
		viewer.watchFor(time.Minute)
		require.NoError(t, <-result)
		require.Equal(t, "bl", viewer.requireContinuity())
	})
}

func TestPartsOfPushContinueThroughTheFailureOfItsServer(t *testing.T) {
	t.Parallel()
	for _, fault := range []Fault{PowerLoss, Pause} {
		t.Run(fault.Name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				result := startLivePush(c, c.HTTPClient, 32*time.Second)
				viewer := newPartViewer(c)
				viewer.watchFor(5300 * time.Millisecond)
				fault.Inject(c, c.Servers[0])
				viewer.watchFor(time.Minute)
				require.NoError(t, <-result)
				require.Equal(t, "p", viewer.requireContinuity())
				require.GreaterOrEqual(t, len(viewer.names), 8*8, "the first segment has parts too")
			})
		})
	}
}

// The publisher is cut off inside a segment, until the playlists have ended with its saved parts.
func TestPushRepeatsASegmentThatWasSealedInItsAbsence(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		var isHeld atomic.Bool
		result := startLivePush(c, newProxyClient(c, func(*http.Request) {
			for isHeld.Load() {
				time.Sleep(pollInterval)
			}
		}), 56*time.Second)
		time.Sleep(10 * time.Second)
		isHeld.Store(true)
		time.Sleep(40 * time.Second)
		sealed := fetchListedSegments(c, c.Servers[0])
		require.Len(t, sealed, 3)
		require.Less(t, sealed[2].frameCount, 120)
		isHeld.Store(false)
		require.NoError(t, <-result)
		resumed := fetchListedSegments(c, c.Servers[0])
		require.Len(t, resumed, 12)
		for index, segment := range resumed {
			require.Equal(t, []int{240 + 120*index, 120}, []int{segment.frameIndex, segment.frameCount})
		}
	})
}

// Each request goes to another server, which knows nothing of the previous one.
func TestNumberedPartsAreValidatedAndIdempotent(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		streamKey, requestCount := setLatencyMode(c, channel.LatencyLow), 0
		newPart := func(number int64, frameSize int) string {
			part := mpegts.Stream{Layout: mpegts.NewLayout(number, false)}
			for index := number * 15; index < (number+1)*15; index++ {
				part.Video = append(part.Video, mpegtstest.NewVideoFrame(index*3000, index*3000, index%15 == 0, frameSize))
			}
			return string(mpegts.Mux(nil, part))
		}
		requireStatus := func(expected int, target, body string) {
			t.Helper()
			requestCount++
			url := c.Servers[requestCount%3].URL + "/v1/ingest/news/b/" + strings.ReplaceAll(target, "PART", fmt.Sprint("0.5:", len(body)))
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, url, strings.NewReader(body))
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+streamKey)
			response, err := c.HTTPClient.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			text, _ := io.ReadAll(response.Body)
			require.Equal(t, expected, response.StatusCode, "%s: %s", target, text)
		}
		requireStatus(412, "0?parts=PART&open=true", newPart(0, 100))
		requireStatus(201, "0?parts=PART", newPart(0, 100))
		requireStatus(409, "1?parts=PART&first_part=1&open=true", newPart(2, 100))
		for _, expected := range []int{201, 200} {
			requireStatus(expected, "1?parts=PART&open=true", newPart(1, 100))
		}
		for _, expected := range []int{201, 200, 200, 200} {
			requireStatus(expected, "1?parts=PART&first_part=1&open=true", newPart(2, 100))
		}
		for range c.Servers {
			requireStatus(409, "1?parts=PART&open=true&first_part=1", newPart(2, 101))
		}
		requireFirstPartIsCompared := func() {
			for range c.Servers {
				requireStatus(409, "1?parts=PART&open=true", newPart(1, 101))
				requireStatus(200, "1?parts=PART&open=true", newPart(1, 100))
			}
		}
		requireFirstPartIsCompared()
		changed := newPart(1, 101) + newPart(2, 100) + newPart(3, 100)
		require.Len(t, changed, 3*len(newPart(1, 100)))
		requireStatus(409, fmt.Sprintf("1?parts=0.5:%d,0.5:%[1]d,0.5:%[1]d", len(changed)/3), changed)
		requireStatus(409, "1", newPart(1, 100))
		requireStatus(409, "2?parts=PART&open=true", newPart(3, 100))
		requireStatus(409, "1?parts=PART&first_part=3", newPart(4, 100))
		requireStatus(400, "1?parts=PART&first_part=2", newPart(5, 100))
		requireStatus(400, "1?parts=PART&first_part=2", "no transport stream")
		for _, query := range []string{"first_part=2", "parts=0.5:1&first_part=2", "parts=0.5&first_part=2", "parts=PART&first_part=200", "parts=PART&first_part=2&exact_duration=1",
			fmt.Sprint("first_part=2&parts=1:", len(newPart(3, 100)))} {
			requireStatus(400, "1?"+query, newPart(3, 100))
		}
		for _, expected := range []int{201, 200} {
			requireStatus(expected, "1?parts=PART&first_part=2", newPart(3, 100))
		}
		requireStatus(409, "1?parts=PART&first_part=3", newPart(4, 100))
		requireFirstPartIsCompared()
		for range c.Servers { // Each remembers the first part, and is not aware of the later ones.
			requireStatus(409, "1?parts=PART&first_part=1&open=true", newPart(2, 101))
		}
		_, text := fetchFromAny(c, sourceDirectory+"index.m3u8")
		matches := partPattern.FindAllStringSubmatch(text, -1)
		require.Len(t, matches, 6)
		_, segment := fetchFromAny(c, "/hls/news"+matches[5][4][2:])
		require.True(t, segment == newPart(1, 100)+newPart(2, 100)+newPart(3, 100), "the segment is not its parts")
	})
}

// heldResponses forwards each request, and calls onResponse before it returns the response.
type heldResponses struct {
	http.RoundTripper
	onResponse func(*http.Request) error
}

func (h heldResponses) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := h.RoundTripper.RoundTrip(request)
	if lossErr := h.onResponse(request); err == nil && lossErr != nil {
		response.Body.Close()
		return nil, lossErr
	}
	return response, err
}

// The receipt of a segment's first part is lost, and so is every response until that part has left the playlists.
func TestPushRepeatsASegmentWhoseFirstPartExpiredUnacknowledged(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		outageEnd := time.Now().Add(70 * time.Second)
		result := startLivePush(c, &http.Client{Transport: heldResponses{c.HTTPClient.Transport, func(request *http.Request) error {
			if strings.HasSuffix(request.URL.Path, "/2") && time.Now().Before(outageEnd) {
				return io.ErrUnexpectedEOF
			}
			return nil
		}}}, 72*time.Second)
		require.NoError(t, <-result)
		resumed := fetchListedSegments(c, c.Servers[0])
		require.Len(t, resumed, 16)
		require.Equal(t, []int{240, 120}, []int{resumed[0].frameIndex, resumed[0].frameCount})
	})
}
