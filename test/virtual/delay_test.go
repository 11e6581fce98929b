package virtual

import (
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/platform/nettest"
)

// measureLongestRead reloads every channel's playlist from s for duration, and returns the longest wait for one.
func measureLongestRead(c *Cluster, s *Server, channels []admin.Channel, duration time.Duration) time.Duration {
	waits, end := make([]time.Duration, len(channels)), time.Now().Add(duration)
	var readers sync.WaitGroup
	for index, channel := range channels {
		readers.Go(func() {
			for start := time.Now(); time.Now().Before(end); time.Sleep(pollInterval / 4) {
				status, _ := c.FetchURL(s.URL+"/hls/"+channel.Name+"/source/index.m3u8", duration)
				if waits[index] = max(waits[index], time.Since(start)); status == http.StatusOK {
					start = time.Now().Add(pollInterval / 4)
				}
			}
		})
	}
	readers.Wait()
	return slices.Max(waits)
}

// At peak traffic, every link has had a late probe within the last seconds, which hides a merely slow server.
func TestPlaylistsWaitBrieflyForAFailedServer(t *testing.T) {
	t.Parallel()
	for _, fault := range []Fault{Crash, Pause, Partition} {
		for role, test := range map[string]struct {
			leaderDistance int
			maxWait        time.Duration
		}{"leader": {0, 1800 * time.Millisecond}, "follower": {1, 1200 * time.Millisecond}} {
			t.Run(fault.Name+"/"+role, func(t *testing.T) {
				t.Parallel()
				Test(t, Options{}, func(t *testing.T, c *Cluster) {
					r := c.StartLoad(Load{Duration: 21 * time.Second, ChannelCount: 48}) // So that every server owns some.
					page, err := c.Admin.ListChannels(t.Context(), admin.ChannelQuery{})
					require.NoError(t, err)
					revert := impairPeerLinks(c, nettest.Rule{Delay: 200 * time.Millisecond}, c.Servers...)
					time.Sleep(60 * time.Millisecond)
					revert()
					time.Sleep(3 * time.Second)
					index := slices.Index(c.Servers, c.FindLeader()) + test.leaderDistance
					r.RecordFault(c.Servers[index%3].URL, fault.Name)
					fault.Inject(c, c.Servers[index%3])
					wait := measureLongestRead(c, c.Servers[(index+1)%3], page.Channels, 4*time.Second)
					t.Logf("%-65s longest wait %v", t.Name(), wait)
					require.Greater(t, wait, pollInterval, "the server owned no channel")
					require.Less(t, wait, test.maxWait)
					r.RequirePromises()
				})
			})
		}
	}
}
