// Package host measures what a process may use of a Linux machine that has other work too.
package host

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// clockTick is the unit of CPU times in /proc.
	clockTick = 10 * time.Millisecond
	// backgroundCores is the load of other processes that needs no headroom.
	backgroundCores = 0.25
	// maxHeadroomCores exceeds what the governor tolerates, so a saturated host always gets a slot back.
	maxHeadroomCores = 0.75
)

// Host is the part of a machine that this process's CPU affinity and cgroups allow.
type Host struct {
	root     fs.FS
	affinity unix.CPUSet
	quota    cpuQuota
}

// Open reads the limits of this process. It does not follow later changes of them.
func Open() (*Host, error) {
	h := &Host{root: os.DirFS("/")}
	if err := unix.SchedGetaffinity(0, &h.affinity); err != nil {
		return nil, fmt.Errorf("read the CPU affinity: %w", err)
	}
	if _, err := fs.Stat(h.root, "proc/stat"); err != nil {
		return nil, fmt.Errorf("read the machine's load: %w", err)
	}
	h.quota = readCPUQuota(h.root)
	return h, nil
}

// GetCores returns the CPU time per second that this process may use.
func (h *Host) GetCores() float64 { return min(float64(h.affinity.Count()), h.quota.cores) }

// ReadMemoryLimit returns the number of bytes that this process and its children may use.
func (h *Host) ReadMemoryLimit() int64 { return readMemoryLimit(h.root) }

// usage holds cumulative CPU times.
type usage struct {
	idle   time.Duration // Of the allowed CPUs.
	own    time.Duration // Of this process and its children.
	cgroup time.Duration // Of all processes under the quota.
}

func (h *Host) readUsage() usage {
	return usage{idle: h.readIdleTime(), own: h.readOwnTime(), cgroup: h.quota.readUsage()}
}

// computeSpareCores returns the cores that other processes did not need between two readings.
//
// Idle priority has no effect between cgroups, or on a shared quota. There the worker's own time may
// have been taken from the others, whose true demand shows only while some CPU time is unused. So
// a headroom is left free once they are active.
func (h *Host) computeSpareCores(before, after usage, elapsed time.Duration) float64 {
	spare := h.computeUnusedCores(before, after, elapsed) + (after.own-before.own).Seconds()/elapsed.Seconds()
	return spare - min(max(h.GetCores()-spare-backgroundCores, 0), maxHeadroomCores)
}

func (h *Host) readIdleTime() time.Duration {
	const idleIndex, ioWaitIndex = 4, 5
	return h.sumCPUTimes(idleIndex, ioWaitIndex)
}

// ReadStealTime returns the mean time for which a hypervisor has kept each allowed CPU from running.
func (h *Host) ReadStealTime() time.Duration {
	const stealIndex = 8
	return h.sumCPUTimes(stealIndex) / time.Duration(h.affinity.Count())
}

// sumCPUTimes adds the given columns of /proc/stat for the allowed CPUs.
func (h *Host) sumCPUTimes(indexes ...int) time.Duration {
	data, _ := fs.ReadFile(h.root, "proc/stat") // Open has checked it. After an error no core counts as idle.
	var tickCount int64
	for line := range strings.Lines(string(data)) {
		name, _, _ := strings.Cut(line, " ")
		if cpu, err := strconv.Atoi(strings.TrimPrefix(name, "cpu")); err == nil && h.affinity.IsSet(cpu) {
			fields := strings.Fields(line)
			for _, index := range indexes {
				tickCount += parseField(fields, index)
			}
		}
	}
	return time.Duration(tickCount) * clockTick
}

// readOwnTime adds the running children, whose time the kernel adds to the parent only after they exit.
func (h *Host) readOwnTime() time.Duration {
	total := h.readProcessTime("self")
	lists, _ := fs.Glob(h.root, "proc/self/task/*/children") // The pattern is valid.
	for _, list := range lists {
		for _, pid := range readFields(h.root, list) {
			total += h.readProcessTime(pid)
		}
	}
	return total
}

// readProcessTime includes the process's exited children.
func (h *Host) readProcessTime(pid string) (total time.Duration) {
	const userTimeIndex, childSystemTimeIndex = 11, 14  // Counted from the field after the command name.
	data, _ := fs.ReadFile(h.root, "proc/"+pid+"/stat") // The process may have exited.
	fields := strings.Fields(string(data[bytes.LastIndexByte(data, ')')+1:]))
	for index := userTimeIndex; index <= childSystemTimeIndex; index++ {
		total += time.Duration(parseField(fields, index)) * clockTick
	}
	return total
}
