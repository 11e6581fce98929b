package virtual

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// reconnectCase pauses a server around the first upload after a broadcaster's absence of 18 s.
type reconnectCase struct {
	faultDelay    time.Duration // From the first upload attempt, which goes to that server.
	reloadTimeout time.Duration // The viewer's second attempt goes to that server.
}

var (
	faultAtUpload       = reconnectCase{faultDelay: 0, reloadTimeout: time.Minute}
	faultDuringHold     = reconnectCase{faultDelay: 6 * time.Second, reloadTimeout: time.Minute}
	faultBehindBalancer = reconnectCase{faultDelay: 6 * time.Second, reloadTimeout: 5 * time.Second} // The timeout of haproxy.cfg.
	faultAtRelease      = reconnectCase{faultDelay: 2 * time.Second, reloadTimeout: 5 * time.Second}
)

// requireTimelySource requires, for each server as the paused one, that the source playlist fileName has the segment within 8 s.
func (r reconnectCase) requireTimelySource(t *testing.T, fileName string) {
	for pausedIndex := range 3 {
		t.Run(fmt.Sprintf("%s %v %v server %d", fileName, r.faultDelay, r.reloadTimeout, pausedIndex), func(t *testing.T) {
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				require.LessOrEqual(t, r.measureSourceDelay(c, fileName, pausedIndex), 8*time.Second, "the source segment is served late")
			})
		})
	}
}

func (r reconnectCase) measureSourceDelay(c *Cluster, fileName string, pausedIndex int) time.Duration {
	streamKey, paused := createChannel(c, "news"), c.Servers[pausedIndex].Process
	getServerURL := func(offset int) string { return c.Servers[(pausedIndex+offset)%len(c.Servers)].URL }
	startBroadcast := func(name string) {
		client := &http.Client{Transport: c.HTTPClient.Transport, Timeout: time.Second}
		for attempt := range len(c.Servers) {
			url := getServerURL(attempt) + "/v1/ingest/news/" + name + "/0?duration=4&source=1080p60"
			request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPut, url, strings.NewReader(name))
			require.NoError(c.t, err)
			request.Header = http.Header{"Authorization": {"Bearer " + streamKey}, "Content-Type": {"application/octet-stream"}}
			if response, err := client.Do(request); err == nil && response.Body.Close() == nil && response.StatusCode/100 == 2 {
				return
			}
		}
		c.t.Fatalf("no server saved segment 0 of broadcast %q", name)
	}
	startBroadcast("first")
	time.Sleep(22 * time.Second)
	paused.SetPaused(r.faultDelay == 0)
	defer paused.SetPaused(false)
	defer time.AfterFunc(r.faultDelay, func() { paused.SetPaused(true) }).Stop()
	firstAttemptAt := time.Now()
	startBroadcast("reconnected")
	for attempt := range len(c.Servers) {
		url := getServerURL(attempt+len(c.Servers)-1) + "/hls/news/source/" + fileName + "?_HLS_msn=1"
		if _, text := c.FetchURL(url, r.reloadTimeout); strings.Contains(text, "#EXT-X-DISCONTINUITY\n") {
			return time.Since(firstAttemptAt)
		}
	}
	c.t.Fatalf("no server's %s lists the reconnect", fileName)
	return 0
}

func TestSourceAfterALongAbsenceIsServedWithin8SecondsOfItsUpload(t *testing.T) {
	t.Parallel()
	faultAtUpload.requireTimelySource(t, "index.m3u8")
	faultDuringHold.requireTimelySource(t, "filled.m3u8")
}

func TestHeldSourceIsTimelyAfterAFailedUpload(t *testing.T) {
	t.Parallel()
	faultAtUpload.requireTimelySource(t, "filled.m3u8")
}

func TestHeldSourceIsTimelyBehindABalancer(t *testing.T) {
	t.Parallel()
	faultBehindBalancer.requireTimelySource(t, "filled.m3u8")
	faultAtRelease.requireTimelySource(t, "filled.m3u8")
}
