package virtual

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

func TestUnwritableDiskIsReportedAndPreventsAnotherDrain(t *testing.T) {
	t.Parallel()
	for title, fault := range map[string]Fault{"Disk failing": StalledDisk, "Disk full": FullDisk} {
		t.Run(fault.Name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				c.StartLoad(Load{Duration: 45 * time.Second})
				revert := fault.Inject(c, c.Servers[2])
				c.WaitUntil("the status names the disk", func() bool {
					return slices.ContainsFunc(c.GetStatus().Diagnose(), func(p admin.Problem) bool { return p.Title == title })
				})
				require.ErrorContains(t, c.Admin.DrainServer(t.Context(), c.Servers[0].Name), "fewer than two servers")
				revert()
				time.Sleep(10 * time.Second)
				require.NoError(t, c.Admin.DrainServer(t.Context(), c.Servers[0].Name))
			})
		})
	}
}

func TestDisksThatRefuseSegmentsCountAsUsed(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		c.StartLoad(Load{Duration: 35 * time.Second})
		FullDisk.Inject(c, c.Servers[1])
		FullDisk.Inject(c, c.Servers[2])
		time.Sleep(18 * time.Second)
		for _, s := range c.Servers {
			_, metrics := c.FetchURL(s.URL+"/metrics", time.Second)
			match := regexp.MustCompile(`sparecast_resource_usage\{resource="disk_space"\} (\S+)`).FindStringSubmatch(metrics)
			require.NotNil(t, match)
			usage, err := strconv.ParseFloat(match[1], 64)
			require.NoError(t, err)
			require.Greater(t, usage, s.Config.Limits.Utilization)
		}
	})
}

// smallDiskBytes admits a flood of 7 channels of startPublishers per server.
const smallDiskBytes = 32 << 20

// startPublishers starts one broadcast per interval, through the last server, and returns how many were admitted.
// These continue until the end of the test, and fail it if a segment is refused.
func startPublishers(c *Cluster, channelCount int, interval time.Duration) (admittedCount int) {
	ctx := c.t.Context()
	for channelIndex := range channelCount {
		name := fmt.Sprint("channel-", channelIndex)
		streamKey := createChannel(c, name)
		uploadSegment := func(index int) error {
			url := fmt.Sprintf("%s/v1/ingest/%s/b/%d?duration=4&source=1080p60", c.Servers[2].URL, name, index)
			request, _ := http.NewRequestWithContext(ctx, http.MethodPut, url, bytes.NewReader(make([]byte, 20_000)))
			request.Header = http.Header{"Authorization": {"Bearer " + streamKey}, "Content-Type": {"application/octet-stream"}}
			response, err := c.HTTPClient.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusCreated {
				return fmt.Errorf("status %d: %s", response.StatusCode, body)
			}
			return nil
		}
		time.Sleep(interval)
		if err := uploadSegment(0); err != nil {
			require.Regexp(c.t, "disk_space|write_rate", err.Error())
			continue
		}
		admittedCount++
		go func() {
			var err error
			for index := 1; err == nil && monotonic.Sleep(ctx, 4*time.Second); index++ {
				err = uploadSegment(index)
			}
			if ctx.Err() == nil {
				assert.NoError(c.t, err)
			}
		}()
	}
	return admittedCount
}

// restartWithCapacities gives each server's disk its size, and restarts the last server.
func restartWithCapacities(c *Cluster, capacities ...int64) {
	for index, capacityBytes := range capacities {
		c.Servers[index].Disk.SetCapacity(capacityBytes)
	}
	Restart.Inject(c, c.Servers[2])()
	c.WaitUntil("the shards are balanced", func() bool { return countShards(c, c.Servers[2]) >= c.Servers[2].Config.ShardCount/3 })
}

func TestDiskThatIsFullAtTheStartLimitsNoAdmission(t *testing.T) {
	t.Parallel()
	for _, capacityBytes := range []int64{0, 1 << 20} { // Writes avoid the latter before it is full.
		t.Run(fmt.Sprint(capacityBytes, " bytes"), func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				restartWithCapacities(c, 1<<30, 1<<30, capacityBytes)
				require.Equal(t, 30, startPublishers(c, 30, time.Second))
				require.True(t, c.GetStatus().Servers[2].DiskFull, "the status names the disk on which admission does not rely")
			})
		})
	}
}

func TestFloodBesideAFullDiskIsLimitedByTheOtherDisks(t *testing.T) {
	t.Parallel()
	for _, freedBytes := range []int64{0, smallDiskBytes / 4, smallDiskBytes} {
		t.Run(fmt.Sprint(freedBytes, " bytes freed"), func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				restartWithCapacities(c, smallDiskBytes, smallDiskBytes, 1<<40)
				for _, capacityBytes := range []int64{0, freedBytes} {
					c.Servers[2].Disk.SetCapacity(capacityBytes)
					time.Sleep(5 * time.Second)
				}
				require.InDelta(t, 21, startPublishers(c, 90, 0), 3)
			})
		})
	}
}

func TestServerWithAFullDiskCountsTheWritesOfTheOtherDisks(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		restartWithCapacities(c, smallDiskBytes, smallDiskBytes, 0)
		// Each channel fills 2% of both disks, and the limit is 53%.
		require.InDelta(t, 26, startPublishers(c, 150, time.Second), 8)
	})
}

func TestDisksThatAreAllSmallRefuseBroadcasts(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		restartWithCapacities(c, 1<<20, 1<<20, 1<<20)
		require.Zero(t, startPublishers(c, 30, 0))
	})
}

// It would otherwise fill up after a crash, and leave one writable disk.
func TestSmallDiskThatWasNeverFullLimitsTheAdmissionOfThreeServers(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		restartWithCapacities(c, 1<<30, 1<<30, smallDiskBytes)
		require.InDelta(t, 21, startPublishers(c, 90, 0), 3)
	})
}

func TestSmallDiskAmongSixLimitsNoAdmission(t *testing.T) {
	t.Parallel()
	Test(t, Options{ServerCount: 6}, func(t *testing.T, c *Cluster) {
		for _, s := range c.Servers {
			s.Disk.SetCapacity(10 * smallDiskBytes)
		}
		c.Servers[2].Disk.SetCapacity(smallDiskBytes)
		time.Sleep(5 * time.Second)
		require.Equal(t, 150, startPublishers(c, 150, 0))
	})
}

func TestSourcesAreTimelyAfterACrashBesideASmallDisk(t *testing.T) {
	t.Parallel()
	const capacityBytes = 64 << 20
	Test(t, Options{ServerCount: 6}, func(t *testing.T, c *Cluster) {
		for _, s := range c.Servers {
			s.Disk.SetCapacity(capacityBytes)
		}
		small := c.Servers[2]
		small.Disk.SetCapacity(capacityBytes / 10)
		time.Sleep(5 * time.Second)
		r := c.StartLoad(Load{Duration: 70 * time.Second, ChannelCount: 24, WorkerCount: 12, SlotsPerWorker: 4, PayloadScale: 0.01})
		time.Sleep(30 * time.Second)
		r.RecordFault(c.Servers[0].URL, Crash.Name)
		c.Servers[0].Kill()
		r.RequirePromises()
		require.False(t, c.GetStatus().Servers[2].DiskFull)
	})
}

func TestDiskWithTooLittleRateCostsNoEntry(t *testing.T) {
	t.Parallel()
	const channelCount, channelRate = 48, 29_000 // Both copies of all renditions, in bytes per second.
	Test(t, Options{ServerCount: 6}, func(t *testing.T, c *Cluster) {
		c.Servers[4].Disk.SetWriteRate(channelCount * channelRate / 6 * 4 / 10)
		result := c.StartLoad(Load{Duration: 50 * time.Second, ChannelCount: channelCount, WorkerCount: 48, SlotsPerWorker: 4, PayloadScale: 0.01}).RequirePromises()
		for name, counts := range result.Renditions {
			require.Zero(t, counts.Missed+counts.Shed, name)
		}
	})
}

// Admission counts a disk with under 1% of the median space as failed. It cannot hold even the sources that follow the crash. See journal/bugs/one-full-disk-refuses-starts.md.
func TestThreeServersAdmitOnlyWhatTheirSmallestDiskHolds(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `source_late|viewers stalled for \d{2}`, func(t *testing.T) {
		Test(t, Options{}, func(_ *testing.T, c *Cluster) {
			restartWithCapacities(c, 1<<30, 1<<30, 8<<20)
			r := c.StartLoad(Load{Duration: 70 * time.Second, ChannelCount: 24, WorkerCount: 12, SlotsPerWorker: 4, PayloadScale: 0.01})
			time.Sleep(30 * time.Second)
			r.RecordFault(c.Servers[0].URL, Crash.Name)
			c.Servers[0].Kill()
			r.RequirePromises()
		})
	})
}
