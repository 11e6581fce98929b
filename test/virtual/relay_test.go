package virtual

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/nettest"
)

// pollSourceURIs returns the distinct URIs that playlistURL lists during duration, and the longest interval without a new one.
func pollSourceURIs(t *testing.T, c *Cluster, playlistURL string, duration time.Duration) (uris []string, maxInterval time.Duration) {
	appendTime := time.Now()
	for deadline := appendTime.Add(duration); time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
		status, text := c.FetchURL(playlistURL, time.Second)
		maxInterval = max(maxInterval, time.Since(appendTime))
		if status != http.StatusOK {
			continue
		}
		assert.NotRegexp(t, "#EXT-X-(GAP|DISCONTINUITY\n)", text)
		for line := range strings.Lines(text) {
			if !strings.HasPrefix(line, "#") && !slices.Contains(uris, line) {
				uris, appendTime = append(uris, line), time.Now()
			}
		}
	}
	return uris, maxInterval
}

// See journal/bugs/lasting-link-failure.md. No link ends at the etcd leader: unlike the real client, metadataClient
// cannot reach the leader through another member.
func TestStreamsContinueOnBothEndsOfAFailedLink(t *testing.T) {
	t.Parallel()
	// Each stream sends 4 s of media at a time, and a segment is complete once the next one begins.
	const channelCount, sentSegmentCount, maxAppendInterval = 40, 9, 8 * time.Second
	for name, test := range map[string]struct {
		serverCount   int
		links         [][2]int // Indexes of servers, relative to the etcd leader. Streams use the ends of the first link.
		hasSlowServer bool     // The server before the leader is slow, which reaches the limit on slow servers.
		duration      time.Duration
	}{
		"brief":                    {3, [][2]int{{1, 2}}, false, 2 * time.Second},
		"followers":                {3, [][2]int{{1, 2}}, false, 18 * time.Second},
		"distant servers":          {7, [][2]int{{1, 4}}, false, 18 * time.Second},
		"two links":                {5, [][2]int{{1, 2}, {3, 4}}, false, 18 * time.Second},
		"beside a slow server":     {5, [][2]int{{1, 2}}, true, 18 * time.Second},
		"accused beyond the limit": {7, [][2]int{{3, 2}, {3, 4}}, true, 18 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{ServerCount: test.serverCount}, func(t *testing.T, c *Cluster) {
				leaderIndex := slices.Index(c.Servers, c.FindLeader())
				servers := slices.Concat(c.Servers[leaderIndex:], c.Servers[:leaderIndex])
				var expectedUnready []string
				if slow := servers[len(servers)-1]; test.hasSlowServer {
					defer impairPeerLinks(c, nettest.Rule{Delay: 200 * time.Millisecond}, slow)()
					expectedUnready = []string{slow.Name}
					time.Sleep(3 * time.Second)
				}
				var streamKeys []string
				for index := range channelCount {
					streamKeys = append(streamKeys, createChannel(c, fmt.Sprint("channel-", index)))
				}
				var viewers sync.WaitGroup
				defer viewers.Wait() // Also after a failed requirement.
				var streams []stream
				for index, streamKey := range streamKeys {
					name, ingress, origin := fmt.Sprint("channel-", index), servers[test.links[0][index%2]], servers[test.links[0][index/2%2]]
					streams = append(streams, startStream(c, ingress, name, streamKey, sentSegmentCount))
					viewers.Go(func() {
						time.Sleep(9 * time.Second)
						uris, maxInterval := pollSourceURIs(t, c, origin.URL+"/hls/"+name+"/source/index.m3u8", 30*time.Second)
						assert.Len(t, uris, sentSegmentCount-1, name)
						assert.LessOrEqual(t, maxInterval, maxAppendInterval, name)
					})
				}
				time.Sleep(11900 * time.Millisecond) // Just before the streams' next saves.
				var rules []nettest.Rule
				for _, link := range test.links {
					first, other := servers[link[0]].Host, servers[link[1]].Host
					rules = append(rules, nettest.Rule{From: first, To: other, LossShare: 1}, nettest.Rule{From: other, To: first, LossShare: 1})
				}
				revert := c.Network.AddRules(rules...)
				requireUnready(t, c, test.duration, expectedUnready...)
				revert()
				viewers.Wait()
				for index, s := range streams {
					require.Zero(t, len(s.answer), "the publisher of channel-%d was disconnected", index)
				}
			})
		})
	}
}
