package overload

import (
	"context"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/test/loadrun"
)

const floodScenario = `
duration: 64s
load: 0.4
channels: [{name: streams, count: 450}]
workers: [{name: runners, count: 750, slots: 2, speed: [0.6, 1.4]}]
events: [{at: 16s, action: add, target: streams, fraction: 4, ramp: 1s}]`

func listAllowedCPUs(t *testing.T) (cpus []int) {
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

// Servers of one core refuse a flood, and busy loops take most of every core from 28 s to 36 s.
// They would disturb other tests, so this one is not parallel.
func TestFloodedServersRecoverFromCPUStarvation(t *testing.T) {
	if !*isEnabled {
		t.Skip("pass -overload to run this test")
	}
	const loopsPerCore = 6
	cpus := listAllowedCPUs(t)[:3]
	r := &loadRun{t: t, Run: loadrun.Start(t, loadrun.Options{
		Cluster:      localcluster.Options{TLS: true, GetServerCPUs: func(index int) []int { return cpus[index : index+1] }},
		ScenarioText: []byte(floodScenario), PayloadScale: 0.01,
	})}
	r.sleepUntil(28)
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	for index := range loopsPerCore * len(cpus) {
		loop := exec.CommandContext(ctx, "taskset", "-c", strconv.Itoa(cpus[index%len(cpus)]), "sh", "-c", "while :; do :; done")
		require.NoError(t, loop.Start())
		t.Cleanup(func() { _ = loop.Wait() }) // It reports the kill.
	}
	r.result = r.WaitForResult()
	for second := 0; second < 64; second += 8 {
		t.Logf("%3d s: %+v", second, r.summarizePeriod(second, second+8))
	}
	t.Logf("violations: %v", r.result.ViolationCounts)
	require.Less(t, r.summarizePeriod(44, 64).sourcePublishMsMax, int64(8000), "sources are late 8 s after the starvation")
}
