package host

import (
	"io/fs"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"
)

const cgroupMount = "sys/fs/cgroup"

// cpuQuota is the tightest CPU limit of a process's cgroup and its ancestors.
type cpuQuota struct {
	cores float64 // +Inf without a limit.
	// readUsage returns the CPU time of all processes that share the limit, or 0.
	readUsage func() time.Duration
}

// listCgroups returns the process's cgroup for a controller and its ancestors, as paths within the
// hierarchy. In a container some of them may have no directory.
func listCgroups(root fs.FS, controller string) (groups []string, isVersion1 bool) {
	var group string
	for _, line := range readFields(root, "proc/self/cgroup") {
		switch parts := strings.SplitN(line, ":", 3); {
		case len(parts) < 3:
		case slices.Contains(strings.Split(parts[1], ","), controller):
			group, isVersion1 = parts[2], true
		case parts[1] == "" && !isVersion1:
			group = parts[2]
		}
	}
	for group = path.Join("/", group); group != "/"; group = path.Dir(group) {
		groups = append(groups, group)
	}
	return append(groups, "/"), isVersion1
}

func readCPUQuota(root fs.FS) cpuQuota {
	tightest := cpuQuota{math.Inf(1), func() time.Duration { return 0 }}
	groups, isVersion1 := listCgroups(root, "cpu")
	for _, group := range groups {
		read := func(controller, name string, index int) int64 {
			return parseField(readFields(root, path.Join(cgroupMount, controller, group, name)), index)
		}
		quota, period := read("", "cpu.max", 0), read("", "cpu.max", 1)
		readUsage := func() time.Duration { return time.Duration(read("", "cpu.stat", 1)) * time.Microsecond }
		if isVersion1 {
			quota, period = read("cpu", "cpu.cfs_quota_us", 0), read("cpu", "cpu.cfs_period_us", 0)
			readUsage = func() time.Duration { return time.Duration(read("cpuacct", "cpuacct.usage", 0)) }
		}
		// Of equal limits the outermost applies, because more processes share it.
		if cores := float64(quota) / float64(period); quota > 0 && cores <= tightest.cores {
			tightest = cpuQuota{cores, readUsage}
		}
	}
	return tightest
}

// readMemoryLimit returns the lowest of the machine's memory and the cgroups' limits, in bytes.
func readMemoryLimit(root fs.FS) int64 {
	lowest := parseField(readFields(root, "proc/meminfo"), 1) << 10
	groups, isVersion1 := listCgroups(root, "memory")
	controller, names := "", []string{"memory.max", "memory.high"}
	if isVersion1 {
		controller, names = "memory", []string{"memory.limit_in_bytes"}
	}
	for _, group := range groups {
		for _, name := range names {
			if limit := parseField(readFields(root, path.Join(cgroupMount, controller, group, name)), 0); limit > 0 {
				lowest = min(lowest, limit)
			}
		}
	}
	return lowest
}

// readFields returns nothing for a missing file: a controller that is not enabled, or a process that has exited.
func readFields(root fs.FS, name string) []string {
	data, _ := fs.ReadFile(root, name)
	return strings.Fields(string(data))
}

// parseField returns 0 for a field that is missing or no number, such as "max".
func parseField(fields []string, index int) int64 {
	if index >= len(fields) {
		return 0
	}
	value, _ := strconv.ParseInt(fields[index], 10, 64)
	return value
}
