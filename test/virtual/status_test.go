package virtual

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/dashboard"
)

func TestStatusDoesNotBlameTheSurvivorOfTwoCrashes(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		survivor := c.Servers[0]
		c.Servers[1].Kill()
		c.Servers[2].Kill()
		for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(pollInterval) {
			status := c.GetStatus()
			require.Contains(t, []string{"no peer", "no quorum"}, status.Servers[0].State)
			for _, problem := range status.Problems {
				require.NotEqual(t, "Server slow", problem.Title)
			}
		}
		_, metrics := c.FetchURL(survivor.URL+"/metrics", time.Second)
		require.Contains(t, metrics, "\nsparecast_server_slow 0\n")
	})
}

func TestBanIsTheReasonForTheEndOfNumberedSegments(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, cluster *Cluster) {
		c := numberedClient{cluster, createChannel(cluster, "news")}
		for _, broadcast := range []string{"first", "second"} {
			require.Equal(t, http.StatusCreated, c.uploadSegment(c.Servers[0], broadcast, 0, "&takeover=true", ""))
			time.Sleep(2 * time.Second)
		}
		_, err := c.Admin.PutChannel(t.Context(), "news", registry.ChannelUpdate{Disabled: new(true)})
		require.NoError(t, err)
		c.WaitUntil("the ban is the reason", func() bool {
			detail, _ := c.Admin.GetChannel(t.Context(), "news")
			return detail.EndReason == "the channel was banned"
		})
	})
}

func TestCrashLeavesNoEarlierReasonAndMarksLostHistory(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		streamKey := createChannel(c, "news")
		waitForEnd := func() (detail admin.ChannelDetail) {
			c.WaitUntil("the broadcast has ended", func() bool {
				detail, _ = c.Admin.GetChannel(t.Context(), "news") // A failed request leaves EndReason empty.
				return detail.EndReason != ""
			})
			time.Sleep(time.Second) // The disconnect is stored in the background.
			detail, err := c.Admin.GetChannel(t.Context(), "news")
			require.NoError(t, err)
			return detail
		}
		getUnrecorded := func() []admin.UnrecordedRun {
			history, err := c.Admin.GetChannelHistory(t.Context(), "news")
			require.NoError(t, err)
			require.Empty(t, history.SegmentsError)
			return history.Unrecorded
		}
		first := startStream(c, c.Servers[0], "news", streamKey, 2)
		time.Sleep(9 * time.Second)
		require.NoError(t, first.writer.Close())
		require.Equal(t, "publisher ended the broadcast", waitForEnd().EndReason)

		startStream(c, c.Servers[0], "news", streamKey, 3)
		for end := time.Now().Add(13 * time.Second); time.Now().Before(end); time.Sleep(pollInterval) {
			require.Empty(t, getUnrecorded())
		}
		for _, s := range c.Servers {
			s.Kill()
			s.Start()
			c.WaitUntilRepaired()
		}
		require.Contains(t, waitForEnd().EndReason, "no reason is on record")
		unrecorded := getUnrecorded()
		require.Len(t, unrecorded, 1)
		require.Equal(t, "source", unrecorded[0].Name)
		require.EqualValues(t, 4, unrecorded[0].Count)
	})
}

func TestEveryServerOfALargeClusterServesTheTimeline(t *testing.T) {
	t.Parallel()
	Test(t, Options{ServerCount: 5}, func(t *testing.T, c *Cluster) {
		countSamples := func(s *Server) int {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, s.URL+"/v1/status/history", nil)
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+adminToken)
			response, err := c.HTTPClient.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			var timeline dashboard.Timeline
			require.NoError(t, json.NewDecoder(response.Body).Decode(&timeline))
			return len(timeline.Samples)
		}
		time.Sleep(time.Minute)
		for _, s := range c.Servers {
			require.GreaterOrEqual(t, countSamples(s), 15, s.Name)
		}
		c.Servers[0].Kill()
		time.Sleep(20 * time.Second)
		for _, s := range c.Servers[1:] {
			require.GreaterOrEqual(t, countSamples(s), 19, s.Name)
		}
	})
}
