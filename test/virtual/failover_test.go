package virtual

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
)

// Of three servers, one failure during a drain leaves a single eligible one.
func TestCrashDuringADrain(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(_ *testing.T, c *Cluster) {
		r := c.StartLoad(Load{Duration: 45 * time.Second})
		recordResume, resume := r.RecordFault(c.Servers[0].URL, Drain.Name), Drain.Inject(c, c.Servers[0])
		time.Sleep(5 * time.Second)
		recordRestart, restart := r.RecordFault(c.Servers[1].URL, Crash.Name), Crash.Inject(c, c.Servers[1])
		time.Sleep(12 * time.Second)
		restart()
		recordRestart()
		resume()
		recordResume()
		r.RequirePromises()
	})
}

// The new process has no workers, and does not know when the open jobs began.
func TestImmediateRestartsLoseFewEntries(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		r := c.StartLoad(Load{Duration: 50 * time.Second, ChannelCount: 24})
		for _, s := range c.Servers {
			r.RunFault(Crash, s, 0)
			time.Sleep(10 * time.Second)
		}
		result := r.RequirePromises()
		require.Zero(t, result.Renditions["160p30"].Missed)
		require.Less(t, result.MissedShare, 0.01)
	})
}

// The deposed owner still reaches its clients and the other servers, and does not know of its successors.
func TestDeposedOwnerServesNoOldPlaylist(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		r := c.StartLoad(Load{Duration: 20 * time.Second, ChannelCount: 30})
		page, err := c.Admin.ListChannels(t.Context(), admin.ChannelQuery{})
		require.NoError(t, err)
		recordRecovery, revert := r.RecordFault(c.Servers[0].URL, MetadataPartition.Name), MetadataPartition.Inject(c, c.Servers[0])
		time.Sleep(1500 * time.Millisecond)
		for _, channel := range page.Channels {
			path := "/hls/" + channel.Name + "/source/index.m3u8"
			_, current := c.FetchURL(c.Servers[1].URL+path, time.Second)
			if status, text := c.FetchURL(c.Servers[0].URL+path, 20*time.Millisecond); status == http.StatusOK {
				require.GreaterOrEqual(t, strings.Count(text, "#EXTINF"), strings.Count(current, "#EXTINF"))
			}
		}
		revert()
		recordRecovery()
		r.RequirePromises()
	})
}

// A blocking reload would otherwise wait for its timeout of 12 s, on a server that cannot hear of its successor.
func TestServerWithoutQuorumEndsBlockingReloads(t *testing.T) {
	testEndOfBlockingReloads(t, PeerPartition, "^503 .*retry on another server")
}

// Only the probes can tell this server that the others have taken its shards.
func TestSilentServerEndsBlockingReloads(t *testing.T) {
	testEndOfBlockingReloads(t, MetadataPartition, "^0 .*connection reset|^503 .*retry on another server")
}

// Their responses would queue behind each other on the server's link.
func TestSlowServerEndsBlockingReloads(t *testing.T) {
	testEndOfBlockingReloads(t, Delay, "^0 .*connection reset|^503 .*retry on another server")
}

// Only the connections that were open at the verdict may be reset.
func TestSlowServerAnswersNewViewersWith503(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		Delay.Inject(c, c.Servers[0])
		time.Sleep(2 * time.Second)
		status, text := c.FetchURL(c.Servers[0].URL+"/hls/unknown/master.m3u8", 5*time.Second)
		require.Regexp(t, "^503 .*retry on another server", fmt.Sprint(status, " ", text))
	})
}

func testEndOfBlockingReloads(t *testing.T, fault Fault, expected string) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		c.StartLoad(Load{Duration: 20 * time.Second})
		page, err := c.Admin.ListChannels(t.Context(), admin.ChannelQuery{})
		require.NoError(t, err)
		outcomes := make(chan string)
		for _, channel := range page.Channels {
			url := c.Servers[0].URL + "/hls/" + channel.Name + "/source/index.m3u8"
			_, text := c.FetchURL(url, time.Second)
			go func() {
				status, text := c.FetchURL(fmt.Sprintf("%s?_HLS_msn=%d", url, strings.Count(text, "#EXTINF")+1), 2*time.Second)
				outcomes <- fmt.Sprint(status, " ", text)
			}()
		}
		time.Sleep(pollInterval)
		fault.Inject(c, c.Servers[0])
		for range page.Channels {
			assert.Regexp(t, expected, <-outcomes)
		}
	})
}

// Its state is outdated, and it would shed according to that.
func TestReturningServerDoesNotBecomeTheControllerAgain(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		for _, fault := range []Fault{Partition, PeerDelay} {
			previous := c.FindController()
			revert := fault.Inject(c, previous)
			time.Sleep(5 * time.Second)
			revert()
			c.WaitUntilRepaired()
			require.NotEqual(t, previous.Name, c.FindController().Name, fault.Name)
		}
	})
}

// No disk and no cache outlasts this test, so only repaired copies can serve the first segments.
func TestLostCopiesAreRepaired(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(_ *testing.T, c *Cluster) {
		r := c.StartLoad(Load{Duration: 40 * time.Second})
		sources := r.FetchSources(c.Servers[0])
		for _, s := range c.Servers {
			r.RunFault(EmptyDisk, s, 0)
		}
		r.RequireSources(c.Servers[0], sources)
		r.RequirePromises()
	})
}

// The pause outlasts the retention, so the server continues with uploads and copies that have expired.
func TestPauseOfMinutes(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(_ *testing.T, c *Cluster) {
		r := c.StartLoad(Load{Duration: 220 * time.Second, ChannelCount: 4})
		r.RunFault(Pause, c.FindLeader(), 3*time.Minute)
		r.RequirePromises()
	})
}

// In a small pool, the failure of the server with the workers also reaches the channels of the others.
func TestSmallPoolLosesItsServer(t *testing.T) {
	for _, workerCount := range []int{1, 6} {
		t.Run(fmt.Sprint("pool of ", workerCount), func(t *testing.T) {
			t.Parallel()
			Test(t, Options{Seed: *firstSeed}, func(_ *testing.T, c *Cluster) {
				r := c.StartLoad(Load{Duration: 130 * time.Second, WorkerCount: workerCount, SlotsPerWorker: 36 / workerCount})
				for _, fault := range []Fault{Crash, Pause, PeerPartition, Delay, PeerDelay} {
					r.RunFault(fault, c.FindBusiest(), 10*time.Second)
					time.Sleep(7 * time.Second)
				}
				r.RequirePromises()
			})
		})
	}
}

// The successor sent no heartbeats while the segments were saved, so its own clock cannot date them.
func TestSuccessorAfterAnOutageKeepsTheDeadlines(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		r := c.StartLoad(Load{Duration: 30 * time.Second})
		r.RunFault(MetadataPartition, c.Servers[0], 10*time.Second)
		r.RunFault(Drain, c.Servers[1], time.Second)
		require.Zero(t, r.RequirePromises().Renditions["160p30"].Missed)
	})
}
