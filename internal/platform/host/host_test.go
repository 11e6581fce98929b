package host

import (
	"fmt"
	"math/rand/v2"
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
	require.Equal(t, Budget{Slots: 8, Threads: 1, CoresPerSlot: 1}, PlanBudget(8, 16<<30, 1, 0, 0))
	require.Equal(t, Budget{Slots: 1, Threads: 1, CoresPerSlot: 0.5}, PlanBudget(0.5, 1<<20, 1, 0, 0))
	require.Equal(t, Budget{Slots: 2, Threads: 1, CoresPerSlot: 1}, PlanBudget(2.5, 16<<30, 1, 0, 0))
	require.Equal(t, Budget{Slots: 3, Threads: 2, CoresPerSlot: 2}, PlanBudget(8, 1<<30, 1, 0, 0), "memory is the limit")
	require.Equal(t, Budget{Slots: 2, Threads: 4, CoresPerSlot: 4}, PlanBudget(32, 16<<30, 1, 2, 0))
	require.Equal(t, Budget{Slots: 16, Threads: 2, CoresPerSlot: 0.25}, PlanBudget(4, 1<<30, 1, 16, 2), "explicit values stand")
	require.Equal(t, Budget{Slots: 4, Threads: 2, CoresPerSlot: 2}, PlanBudget(8, 16<<30, 2, 0, 0))
	require.Equal(t, Budget{Slots: 1, Threads: 1, CoresPerSlot: 1}, PlanBudget(1, 16<<30, 2, 0, 0))
	require.Equal(t, 256, PlanBudget(512, 1<<40, 1, 0, 0).Slots)
}

func TestSpareCores(t *testing.T) {
	// In one second the allowed CPUs were idle for 1.5 s, and the worker and its child used 1 s.
	files := map[string]string{
		"proc/stat":                 "cpu  0 0 0 250 0\ncpu0 0 0 0 100 0\ncpu3 0 0 0 40 10\ncpu4 0 0 0 100 0\nctxt 5\n",
		"proc/self/stat":            "7 (a) b) S 1 1 1 0 -1 0 0 0 0 0 5 5 20 10 20 0",
		"proc/self/task/8/children": "9 10 ",
		"proc/9/stat":               "9 (ffmpeg) R 7 1 1 0 -1 0 0 0 0 0 50 10 0 0 20 0",
	}
	h := newHost(files)
	require.InDelta(t, 2.5-maxHeadroomCores, h.computeSpareCores(usage{}, h.readUsage(), time.Second), 1e-9)

	// Another process used 0.75 s of a quota of 2 cores.
	files["sys/fs/cgroup/cpu.max"], files["sys/fs/cgroup/cpu.stat"] = "200000 100000", "usage_usec 1750000\nuser_usec 1"
	h = newHost(files)
	require.InDelta(t, 1.25-(0.75-backgroundCores), h.computeSpareCores(usage{}, h.readUsage(), time.Second), 1e-9)
}

func TestOwnTimeIncludesRunningChild(t *testing.T) {
	h, err := Open()
	require.NoError(t, err)
	child := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() })
	testenv.WaitUntil(t, time.Minute, "the child's time is counted", func() bool { return h.readOwnTime()-h.readProcessTime("self") > 100*time.Millisecond })
}

// runGovernor returns each change of a worker with four slots, as "TIME:SLOTS".
func runGovernor(duration time.Duration, getSpareCores func(now time.Duration) float64) (changes []string) {
	g := governor{budget: Budget{Slots: 4, CoresPerSlot: 1}, slots: 4}
	for now := sampleInterval; now <= duration; now += sampleInterval {
		if previous := g.slots; g.addSample(getSpareCores(now)) != previous {
			changes = append(changes, fmt.Sprintf("%v:%d", now, g.slots))
		}
	}
	return changes
}

func TestGovernorReducesAtOnceAndRestoresAfterHold(t *testing.T) {
	changes := runGovernor(time.Minute, func(now time.Duration) float64 {
		if now > 5*time.Second && now <= 20*time.Second {
			return 0
		}
		return 4
	})
	require.Equal(t, []string{"5.25s:3", "5.5s:2", "5.75s:1", "6s:0", "30s:1", "30.25s:2", "30.5s:3", "30.75s:4"}, changes)
}

func TestGovernorDoesNotFlap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, getSpareCores := range map[string]func(time.Duration) float64{
		"noise around a threshold": func(time.Duration) float64 { return 2.5 + 0.3*random.NormFloat64() },
		"bursts every 8 s":         func(now time.Duration) float64 { return 4 - 2*float64(now/(4*time.Second)%2) },
	} {
		changes := runGovernor(10*time.Minute, getSpareCores)
		require.LessOrEqual(t, len(changes), 2, "%s: %v", name, changes)
	}
}

func TestStealTimeIsTheMeanOfTheAllowedCPUs(t *testing.T) {
	h := newHost(map[string]string{"proc/stat": "cpu 0 0 0 0 0 0 0 9400\ncpu0 1 2 3 4 5 6 7 100\ncpu3 1 2 3 4 5 6 7 300\ncpu4 1 2 3 4 5 6 7 9000\n"})
	require.Equal(t, time.Second, h.ReadStealTime())
}
