// Package host measures what a process may use of a Linux machine that has other work too.
package host

import (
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
	// The columns of /proc/stat.
	userIndex, niceIndex, idleIndex, ioWaitIndex, stealIndex = 1, 2, 4, 5, 8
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
	nice   time.Duration // Of processes with a low priority on the allowed CPUs. Only Meter reads it.
}

// readUsage counts the time that a hypervisor has withheld as idle: giving up a slot would not return it to the host.
func (h *Host) readUsage() usage {
	return usage{idle: h.sumCPUTimes(idleIndex, ioWaitIndex, stealIndex), own: h.readTreeTimes("self").sum(), cgroup: h.quota.readUsage()}
}

// computeSpareCores returns the cores that other processes did not use between two readings.
func (h *Host) computeSpareCores(before, after usage, elapsed time.Duration) float64 {
	return h.computeUnusedCores(before, after, elapsed) + (after.own-before.own).Seconds()/elapsed.Seconds()
}

// countOtherRunnableThreads counts the threads of other processes that run or wait for a CPU at this
// instant, on the whole machine. It returns maxCount if that says nothing about their demand: the kernel
// does not count threads that wait for a quota, and some sandboxes count none.
func (h *Host) countOtherRunnableThreads(maxCount float64) float64 {
	ownCount := h.countRunnableThreads("self")
	totalCount := parseRunnableCount(h.readMachineStat())
	if totalCount == 0 || h.quota.cores < float64(h.affinity.Count()) {
		return maxCount
	}
	return min(float64(totalCount)-float64(ownCount), maxCount)
}

// ReadStealTime returns the mean time for which a hypervisor has kept each allowed CPU from running.
func (h *Host) ReadStealTime() time.Duration {
	return h.sumCPUTimes(stealIndex) / time.Duration(h.affinity.Count())
}

func (h *Host) readMachineStat() string {
	data, _ := fs.ReadFile(h.root, "proc/stat") // Open has checked it. After an error no core counts as idle.
	return string(data)
}

// parseRunnableCount returns the number of threads that run or wait for a CPU, including the reader.
func parseRunnableCount(machineStat string) int64 {
	_, rest, _ := strings.Cut(machineStat, "procs_running")
	return parseField(strings.Fields(rest), 0)
}

// sumCPUTimes adds the given columns of /proc/stat for the allowed CPUs.
func (h *Host) sumCPUTimes(indexes ...int) time.Duration {
	return h.parseCPUTimes(h.readMachineStat(), indexes...)
}

func (h *Host) parseCPUTimes(machineStat string, indexes ...int) time.Duration {
	var tickCount int64
	for line := range strings.Lines(machineStat) {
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
