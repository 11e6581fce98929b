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
