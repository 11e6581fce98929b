package virtual

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/config"
)

// A proxy holds the first segment of an abandoned broadcast while its successor starts.
func TestDelayedFirstSegmentReplacesNoLaterBroadcast(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		created, err := c.Admin.PutChannel(t.Context(), "news", registry.ChannelUpdate{})
		require.NoError(t, err)
		uploadSegment := func(broadcast string, index int, proxyDelay time.Duration) string {
			url := fmt.Sprintf("%s/v1/ingest/news/%s/%d?duration=4&source=1080p60", c.Servers[0].URL, broadcast, index)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, url, strings.NewReader(url))
			assert.NoError(t, err)
			request.Header = http.Header{"Authorization": {"Bearer " + created.StreamKey}, "Content-Type": {"application/octet-stream"}}
			time.Sleep(proxyDelay)
			response, err := c.HTTPClient.Do(request)
			if err != nil {
				return err.Error()
			}
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			return fmt.Sprintf("%d %s", response.StatusCode, body)
		}
		go uploadSegment("abandoned", 0, 3*time.Second)
		time.Sleep(time.Second)
		for index := range 2 {
			answer := uploadSegment("later", index, 0)
			require.Regexp(t, "^201 ", answer, "segment %d of the later broadcast: %s", index, answer)
			time.Sleep(4 * time.Second)
		}
	})
}

// The slower publisher has no epoch, so nothing shows that it has been replaced.
func TestFirstSegmentThatIsOvertakenDuringItsUploadMayBeRetried(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		streamKey := createChannel(c, "news")
		reader, writer := io.Pipe()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, c.Servers[0].URL+"/v1/ingest/news/slow/0?duration=4&source=1080p60", reader)
		require.NoError(t, err)
		request.Header, request.ContentLength = http.Header{"Authorization": {"Bearer " + streamKey}, "Content-Type": {"application/octet-stream"}}, 2
		go func() {
			_, _ = writer.Write([]byte("a"))
			time.Sleep(time.Second)
			sendBurst(c, c.Servers[1], "news", streamKey, 2)
			time.Sleep(3 * time.Second)
			_, _ = writer.Write([]byte("b"))
			writer.Close()
		}()
		response, err := c.HTTPClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	})
}

// See journal/bugs/resumed-broadcast-bypasses-admission.md.
func TestBroadcastThatResumesAfterItsTimeoutNeedsAdmission(t *testing.T) {
	t.Parallel()
	for name, idleTime := range map[string]time.Duration{"listed": 35 * time.Second, "evicted": 5 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{Configure: func(c *config.Config) { c.Limits.Channels = 1 }}, func(t *testing.T, c *Cluster) {
				uploadSegment := func(name, streamKey, broadcast string, index int) int {
					return sendIngestRequest(c, http.MethodPut, fmt.Sprintf("%s/%s/%d?duration=4&source=1080p60", name, broadcast, index), streamKey)
				}
				streamKey := createChannel(c, "news")
				for index := range 3 {
					require.Equal(t, http.StatusCreated, uploadSegment("news", streamKey, "first", index))
					time.Sleep(4 * time.Second)
				}
				time.Sleep(idleTime)
				for index := range 30 { // They fill every server.
					name := fmt.Sprintf("other-%d", index)
					uploadSegment(name, createChannel(c, name), "first", 0)
				}
				require.Equal(t, http.StatusServiceUnavailable, uploadSegment("news", streamKey, "first", 3))
				require.Equal(t, http.StatusConflict, uploadSegment("news", streamKey, "first", 5))
				require.Equal(t, http.StatusConflict, uploadSegment("news", streamKey, "second", 3))
				time.Sleep(time.Minute) // The others time out.
				require.Equal(t, http.StatusCreated, uploadSegment("news", streamKey, "first", 3))
			})
		})
	}
}

func TestStartingServerHoldsAnUploadOfAChannelThatIsNotAnnouncedYet(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		client, restarted := numberedClient{c, createChannel(c, "news")}, c.Servers[1]
		restarted.Stop()
		require.Equal(t, http.StatusCreated, client.uploadSegment(c.Servers[0], "first", 0, "", ""))
		heal := PeerPartition.Inject(c, restarted)
		restarted.Start()
		time.Sleep(100 * time.Millisecond)
		time.AfterFunc(100*time.Millisecond, heal)
		require.Equal(t, http.StatusCreated, client.uploadSegment(restarted, "first", 1, "", ""))
	})
}
