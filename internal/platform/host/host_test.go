package host

import (
	"os/exec"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// newHost returns a machine with 16 GiB, whose CPUs 0 to 3 are allowed.
func newHost(files map[string]string) *Host {
	root := fstest.MapFS{"proc/meminfo": {Data: []byte("MemTotal:       16777216 kB\nMemFree: 1 kB\n")}}
	for name, content := range files {
		root[name] = &fstest.MapFile{Data: []byte(content)}
	}
	h := &Host{root: root, quota: readCPUQuota(root)}
	for cpu := range 4 {
		h.affinity.Set(cpu)
	}
	return h
}

func TestLimits(t *testing.T) {
	for name, test := range map[string]struct {
		files  map[string]string
		cores  float64
		memory int64
	}{
		"no cgroup": {nil, 4, 16 << 30},
		"version 2 with tighter ancestors": {map[string]string{
			"proc/self/cgroup":                 "0::/pod/worker\n",
			"sys/fs/cgroup/pod/worker/cpu.max": "max 100000\n", "sys/fs/cgroup/pod/cpu.max": "150000 100000\n",
			"sys/fs/cgroup/pod/worker/memory.max": "max\n", "sys/fs/cgroup/pod/memory.high": "1073741824\n",
		}, 1.5, 1 << 30},
		"quota above the affinity": {map[string]string{"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/cpu.max": "800000 100000\n"}, 4, 16 << 30},
		"version 1 in a container": {map[string]string{
			"proc/self/cgroup":                   "4:memory:/docker/a\n1:cpu,cpuacct:/docker/a\n0::/\n",
			"sys/fs/cgroup/cpu/cpu.cfs_quota_us": "50000\n", "sys/fs/cgroup/cpu/cpu.cfs_period_us": "100000\n",
			"sys/fs/cgroup/memory/memory.limit_in_bytes": "536870912\n",
		}, 0.5, 512 << 20},
		"version 1 without limits": {map[string]string{
			"proc/self/cgroup":                   "4:memory:/\n1:cpu:/\n",
			"sys/fs/cgroup/cpu/cpu.cfs_quota_us": "-1\n", "sys/fs/cgroup/cpu/cpu.cfs_period_us": "100000\n",
			"sys/fs/cgroup/memory/memory.limit_in_bytes": "9223372036854771712\n",
		}, 4, 16 << 30},
	} {
		h := newHost(test.files)
		require.Equal(t, test.cores, h.GetCores(), name)
		require.Equal(t, test.memory, h.ReadMemoryLimit(), name)
	}
}

func TestPlanBudget(t *testing.T) {
	require.Equal(t, Budget{Slots: 8, CoresPerSlot: 1}, PlanBudget(8, 16<<30, 0))
	require.Equal(t, Budget{Slots: 1, CoresPerSlot: 0.5}, PlanBudget(0.5, 1<<20, 0))
	require.Equal(t, Budget{Slots: 2, CoresPerSlot: 1}, PlanBudget(2.5, 16<<30, 0))
	require.Equal(t, Budget{Slots: 3, CoresPerSlot: 1}, PlanBudget(8, 1<<30, 0), "memory is the limit")
	require.Equal(t, Budget{Slots: 16, CoresPerSlot: 0.25}, PlanBudget(4, 1<<30, 16), "an explicit value stands")
	require.Equal(t, 256, PlanBudget(512, 1<<40, 0).Slots)
}

func TestSpareCores(t *testing.T) {
	// In one second the allowed CPUs were idle for 1.5 s, and the worker and its child used 1 s.
	files := map[string]string{
		"proc/stat":                 "cpu  0 0 0 250 0\ncpu0 0 0 0 100 0\ncpu3 0 0 0 40 10\ncpu4 0 0 0 100 0\nctxt 5\nprocs_running 3\n",
		"proc/9/task/9/stat":        "9 (ffmpeg) R 7",
		"proc/9/task/11/stat":       "11 (ffmpeg) S 7",
		"proc/self/stat":            "7 (a) b) S 1 1 1 0 -1 0 0 0 0 0 5 5 20 10 20 0",
		"proc/self/task/8/children": "9 10 ",
		"proc/9/stat":               "9 (ffmpeg) R 7 1 1 0 -1 0 0 0 0 0 50 10 0 0 20 0",
	}
	h := newHost(files)
	require.InDelta(t, 2.5, h.computeSpareCores(usage{}, h.readUsage(), time.Second), 1e-9)
	require.Equal(t, 2.0, h.countOtherRunnableThreads(5))

	// Another process used 0.75 s of a quota of 2 cores.
	files["sys/fs/cgroup/cpu.max"], files["sys/fs/cgroup/cpu.stat"] = "200000 100000", "usage_usec 1750000\nuser_usec 1"
	h = newHost(files)
	require.InDelta(t, 1.25, h.computeSpareCores(usage{}, h.readUsage(), time.Second), 1e-9)
	require.Equal(t, 5.0, h.countOtherRunnableThreads(5), "threads that wait for a quota are not counted")
}

func TestOwnTimeIncludesRunningChild(t *testing.T) {
	h, err := Open()
	require.NoError(t, err)
	child := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() })
	testenv.WaitUntil(t, time.Minute, "the child's time is counted", func() bool {
		return h.readTreeTimes("self").Children-h.readStatTimes("self").Children > 100*time.Millisecond
	})
}

func TestStealTimeIsTheMeanOfTheAllowedCPUs(t *testing.T) {
	h := newHost(map[string]string{"proc/stat": "cpu 0 0 0 0 0 0 0 9400\ncpu0 1 2 3 4 5 6 7 100\ncpu3 1 2 3 4 5 6 7 300\ncpu4 1 2 3 4 5 6 7 9000\n"})
	require.Equal(t, time.Second, h.ReadStealTime())
}

// A resident encoder's job is the worker's grandchild.
func TestGrandchildIsNoHostLoad(t *testing.T) {
	h := newHost(map[string]string{
		"proc/stat":                 "cpu  0 0 0 0 0\nprocs_running 1\n",
		"proc/self/stat":            "7 (sparecast) S 1 1 1 0 -1 0 0 0 0 0 0 0 0 0 20 0",
		"proc/self/task/7/children": "9 ",
		"proc/9/stat":               "9 (resident) S 7 1 1 0 -1 0 0 0 0 0 0 0 20 10 20 0",
		"proc/9/task/9/children":    "10 ",
		"proc/10/stat":              "10 (job) R 9 1 1 0 -1 0 0 0 0 0 50 20 0 0 20 0",
		"proc/10/task/10/stat":      "10 (job) R 9",
	})
	require.Equal(t, time.Second, h.readTreeTimes("self").Children)
	require.Equal(t, 1, h.countRunnableThreads("self"))
}
