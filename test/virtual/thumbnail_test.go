package virtual

import (
	"fmt"
	"image/jpeg"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
)

// fetchThumbnailSequence returns the sequence number of the segment whose picture s serves, which is in its ETag.
func fetchThumbnailSequence(c *Cluster, s *Server, name string) int64 {
	c.t.Helper()
	response, err := c.HTTPClient.Get(fmt.Sprintf("%s/hls/%s/thumbnail.jpg", s.URL, name))
	require.NoError(c.t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(response.Body)
		require.Fail(c.t, "no thumbnail", "channel %s on %s: %d %s", name, s.Name, response.StatusCode, body)
	}
	require.Equal(c.t, "image/jpeg", response.Header.Get("Content-Type"))
	config, err := jpeg.DecodeConfig(response.Body)
	require.NoError(c.t, err)
	require.Equal(c.t, [2]int{480, 270}, [2]int{config.Width, config.Height})
	_, text, _ := strings.Cut(strings.Trim(response.Header.Get("ETag"), `"`), "-")
	sequence, err := strconv.ParseInt(text, 10, 64)
	require.NoError(c.t, err)
	return sequence
}

func listChannels(c *Cluster) []admin.Channel {
	page, err := c.Admin.ListChannels(c.t.Context(), admin.ChannelQuery{})
	require.NoError(c.t, err)
	require.NotEmpty(c.t, page.Channels)
	return page.Channels
}

func TestThumbnailsAreAtMost10SecondsOld(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		r := c.StartLoad(Load{Duration: time.Minute, ChannelCount: 4})
		for _, channel := range listChannels(c)[:2] {
			// A picture is the last frame of its segment. Each segment was saved after the latest poll that lacked it.
			savedAfter, maxAge := map[int64]time.Time{}, time.Duration(0)
			for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(2 * pollInterval) {
				polledAt := time.Now()
				detail, err := c.Admin.GetChannel(t.Context(), channel.Name)
				require.NoError(t, err)
				savedAfter[detail.Segments[len(detail.Segments)-1].Sequence+1] = polledAt
				if instant, isKnown := savedAfter[fetchThumbnailSequence(c, c.SelectAny(), channel.Name)]; isKnown {
					maxAge = max(maxAge, time.Since(instant))
				}
			}
			require.Positive(t, maxAge, "the picture of %s never changed", channel.Name)
			require.LessOrEqual(t, maxAge, 10*time.Second)
		}
		r.RequirePromises()
	})
}

func TestLastThumbnailStaysThroughSheddingAndTheLossOfEachServer(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		c.StartLoad(Load{Scenario: `
duration: 3m
load: 3
channels: [{name: streams, count: 6}]
workers: [{name: runners, count: 6}]
`})
		c.WaitUntil("renditions are shed", func() bool { return c.GetStatus().CutLine.Rendition != "" })
		time.Sleep(10 * time.Second)
		sequences := map[string]int64{}
		for _, channel := range listChannels(c) {
			sequences[channel.Name] = fetchThumbnailSequence(c, c.SelectAny(), channel.Name)
		}
		time.Sleep(8 * time.Second)
		for name, sequence := range sequences {
			require.Equal(t, sequence, fetchThumbnailSequence(c, c.SelectAny(), name), "picture of %s while renditions are shed", name)
		}
		for index, failed := range c.Servers {
			restart := Crash.Inject(c, failed)
			time.Sleep(3 * time.Second)
			for name, sequence := range sequences {
				require.GreaterOrEqual(t, fetchThumbnailSequence(c, c.Servers[(index+1)%len(c.Servers)], name), sequence)
			}
			restart()
			c.WaitUntilRepaired()
			time.Sleep(7 * time.Second)
		}
	})
}

func TestBanAndDeletionHideTheThumbnail(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		c.StartLoad(Load{Duration: time.Minute, ChannelCount: 2})
		channels := listChannels(c)
		requireStatus := func(name string, expected int) {
			for _, s := range c.Servers {
				status, body := c.FetchURL(s.URL+"/hls/"+name+"/thumbnail.jpg", time.Second)
				require.Equal(t, expected, status, "%.100q", body)
			}
		}
		createChannel(c, "offline")
		requireStatus("offline", http.StatusNotFound)
		requireStatus(channels[0].Name, http.StatusOK)
		requireStatus(channels[1].Name, http.StatusOK)

		_, err := c.Admin.PutChannel(t.Context(), channels[0].Name, registry.ChannelUpdate{Disabled: new(true)})
		require.NoError(t, err)
		require.NoError(t, c.Admin.DeleteChannel(t.Context(), channels[1].Name))
		time.Sleep(pollInterval)
		requireStatus(channels[0].Name, http.StatusGone)
		requireStatus(channels[1].Name, http.StatusGone)

		_, err = c.Admin.PutChannel(t.Context(), channels[0].Name, registry.ChannelUpdate{Disabled: new(false)})
		require.NoError(t, err)
		time.Sleep(pollInterval)
		requireStatus(channels[0].Name, http.StatusNotFound)
	})
}

func TestSourceBelowTheWholeLadderHasAThumbnail(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		c.StartLoad(Load{Duration: time.Minute, ChannelCount: 2})
		require.Equal(t, http.StatusCreated, sendIngestRequest(c, http.MethodPut, "news/b/0?duration=4&source=144p30", createChannel(c, "news")))
		c.WaitUntil("the channel has a thumbnail", func() bool {
			status, _ := c.FetchURL(c.Servers[0].URL+"/hls/news/thumbnail.jpg", time.Second)
			return status == http.StatusOK
		})
	})
}
