package overload

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// limitNetwork puts all traffic, also etcd's, through one link with a tail-drop queue of 50 ms.
func limitNetwork(t *testing.T, megabitsPerSecond int) {
	testenv.RunProgram(t, "tc", "qdisc", "replace", "dev", "lo", "root", "tbf", "rate", fmt.Sprint(megabitsPerSecond, "mbit"), "burst", "512k", "latency", "50ms")
}

// mountDisk returns the directory of an ext4 filesystem on its own block device.
func mountDisk(t *testing.T) string {
	image, directory := filepath.Join(t.TempDir(), "image"), t.TempDir()
	testenv.RunProgram(t, "mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0", "-T", "largefile", image, "16G")
	testenv.RunProgram(t, "mount", "-o", "loop", image, directory)
	t.Cleanup(func() { testenv.RunProgram(t, "umount", "--lazy", directory) })
	return directory
}

// controlGroup is the directory of a cgroup v1.
type controlGroup string

// createControlGroup moves servers, or all if there are none, into a new group of the controller.
func (r *loadRun) createControlGroup(controller string, servers ...*localcluster.Server) controlGroup {
	if len(servers) == 0 {
		servers = r.GetServers()
	}
	directory, err := os.MkdirTemp(filepath.Join("/sys/fs/cgroup", controller), "sparecast-test-")
	require.NoError(r.t, err)
	r.t.Cleanup(func() {
		r.Close()
		require.NoError(r.t, os.Remove(directory))
	})
	group := controlGroup(directory)
	for _, server := range servers {
		group.writeSetting(r.t, "cgroup.procs", strconv.Itoa(server.GetPID()))
	}
	return group
}

func (g controlGroup) writeSetting(t *testing.T, name, value string) {
	require.NoError(t, os.WriteFile(filepath.Join(string(g), name), []byte(value), 0o600))
}

// limitDisks bounds the writes of each server, also those of its etcd member.
func (r *loadRun) limitDisks(group controlGroup, megabytesPerSecond int) {
	for _, server := range r.GetServers() {
		var status unix.Stat_t
		require.NoError(r.t, unix.Stat(server.Config.DataDirectory, &status))
		group.writeSetting(r.t, "blkio.throttle.write_bps_device", fmt.Sprintf("%d:%d %d", unix.Major(status.Dev), unix.Minor(status.Dev), megabytesPerSecond*1e6))
	}
}

// readCPUTime returns the user and system time of a process.
func readCPUTime(t *testing.T, pid int) time.Duration {
	const clockTick, userIndex = 10 * time.Millisecond, 11 // The index counts from the field after the name.
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	require.NoError(t, err)
	var total time.Duration
	for _, field := range strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))[userIndex : userIndex+2] {
		tickCount, err := strconv.Atoi(field)
		require.NoError(t, err)
		total += time.Duration(tickCount) * clockTick
	}
	return total
}

// readPeakMemory returns the peak resident bytes of a process, without its present file mappings:
// the program and etcd's database, which the kernel can evict.
func readPeakMemory(t *testing.T, pid int) int64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require.NoError(t, err)
	kilobytes := map[string]int64{}
	for line := range strings.Lines(string(status)) {
		if fields := strings.Fields(line); len(fields) == 3 {
			kilobytes[fields[0]], _ = strconv.ParseInt(fields[1], 10, 64)
		}
	}
	require.Positive(t, kilobytes["VmHWM:"])
	return (kilobytes["VmHWM:"] - kilobytes["RssFile:"] - kilobytes["RssShmem:"]) << 10
}
