package virtual

import (
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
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
