package virtual

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
)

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
