package virtual

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
)

func TestLineIsHeldWhileWorkersLeaveAnUnreachableDelegate(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		c.StartLoad(Load{Duration: 30 * time.Second, ChannelCount: 6, WorkerCount: 8})
		time.Sleep(4 * time.Second)
		delegate, observer := c.FindBusiest(), c.Servers[0]
		if observer == delegate {
			observer = c.Servers[1]
		}
		client, err := admin.NewClient(admin.ClientOptions{Servers: []string{observer.URL}, Token: adminToken, HTTPClient: c.HTTPClient})
		require.NoError(t, err)
		ClientPartition.Inject(c, delegate)
		for elapsed := 2 * time.Second; elapsed <= 4*time.Second; elapsed += 2 * time.Second {
			time.Sleep(2 * time.Second)
			status, err := client.GetStatus(t.Context())
			require.NoError(t, err)
			require.Empty(t, status.CutLine.Rendition, "shed rendition %v after the partition", elapsed)
		}
	})
}

func TestServerThatALargePoolCannotReachKeepsItsLowestRenditions(t *testing.T) {
	t.Parallel()
	for name, isController := range map[string]bool{"controller": true, "other server": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				run := c.StartLoad(Load{Scenario: `
duration: 52s
load: 0.6
channels: [{name: streams, count: 30}]
workers: [{name: runners, count: 90}]
`})
				time.Sleep(10 * time.Second)
				controllerName := c.GetStatus().Controller
				index := slices.IndexFunc(c.Servers, func(s *Server) bool { return (s.Name == controllerName) == isController })
				revert := ClientPartition.Inject(c, c.Servers[index])
				time.Sleep(14 * time.Second)
				revert()
				require.Zero(t, run.WaitForResult().Renditions["160p30"].Missed, "gaps in 160p30")
			})
		})
	}
}

// publishHeavyChannel uploads segmentCount segments in real time, and returns the playlist of the lowest rendition.
func publishHeavyChannel(t *testing.T, c *Cluster, source string, segmentCount int) string {
	created, err := c.Admin.PutChannel(t.Context(), "heavy", registry.ChannelUpdate{})
	require.NoError(t, err)
	for index := range segmentCount {
		url := fmt.Sprintf("%s/v1/ingest/heavy/broadcast/%d?duration=4&source=%s", c.Servers[0].URL, index, source)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, url, strings.NewReader(strings.Repeat(url, 100)))
		require.NoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + created.StreamKey}, "Content-Type": {"application/octet-stream"}}
		response, err := c.HTTPClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusCreated, response.StatusCode)
		time.Sleep(4 * time.Second)
	}
	status, playlist := c.FetchURL(c.Servers[0].URL+"/hls/heavy/160p30/index.m3u8", time.Second)
	require.Equal(t, http.StatusOK, status)
	return playlist
}

// Decoding the heavy channel needs more than twice the capacity of the pool.
func TestInfeasibleChannelLeavesOthersTheirRenditions(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		run := c.StartLoad(Load{Scenario: `
duration: 60s
load: 0.4
decode_cost: 1.5
channels: [{name: streams, count: 2}]
workers: [{name: runners, count: 2}]
`})
		playlist := publishHeavyChannel(t, c, "2160p240", 10)
		require.Equal(t, strings.Count(playlist, "#EXTINF"), strings.Count(playlist, "#EXT-X-GAP"), "gaps in 160p30 of the heavy channel")
		counts := run.WaitForResult().Renditions["360p30"]
		// Each channel may lose two segments while the scheduler measures the heavy one.
		require.LessOrEqual(t, counts.Shed+counts.Missed, int64(4), "gaps in 360p30 of the other channels")
	})
}
