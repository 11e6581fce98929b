package etcd

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// setDiskFailing makes every file write of the given members fail, through their file size limit.
func (c *processCluster) setDiskFailing(isFailing bool, indexes ...int) {
	limit := unix.Rlimit{Cur: unix.RLIM_INFINITY, Max: unix.RLIM_INFINITY}
	if isFailing {
		limit.Cur = 0
	}
	for _, index := range indexes {
		require.NoError(c.t, unix.Prlimit(c.processes[index].Process.Pid, unix.RLIMIT_FSIZE, &limit, nil))
	}
	for _, index := range indexes {
		testenv.WaitUntil(c.t, testTimeout, "the member reports its failure", func() bool {
			r := c.client.poller.getReports()[c.specs[index].Name]
			return !isFailing || (r != nil && r.HasFailed)
		})
	}
}

func TestProcessSurvivesFailingDisk(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, 3)
	leader := c.waitUntilRecovered()
	c.setDiskFailing(true, leader)
	c.waitForProgress()
	c.setDiskFailing(false, leader)
	c.waitUntilRecovered()

	c.setDiskFailing(true, c.listAll()...)
	c.setDiskFailing(false, c.listAll()...)
	c.waitUntilRecovered()
}

func TestFailedInstanceReleasesItsDatabase(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, 3)
	for range 2 {
		c.setDiskFailing(true, 0)
		c.setDiskFailing(false, 0)
		c.waitUntilRecovered()
	}
	testenv.WaitUntil(t, testTimeout, "only the running instance has a database", func() bool {
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", c.processes[0].Process.Pid))
		require.NoError(t, err)
		return len(slices.DeleteFunc(paths, func(path string) bool {
			target, _ := os.Readlink(path)
			return !strings.Contains(target, "sparecast-metadata")
		})) == 1
	})
}
