package overload

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/history"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/test/loadrun"
)

// survivorScenario offers more channels than three cores admit.
const survivorScenario = `
duration: 170s
load: 0.15
channels: [{name: streams, count: 400}]
workers: [{name: runners, count: 1400, speed: [0.8, 1.2]}]
events: [{at: 4s, action: add, target: streams, fraction: 2.5, ramp: 60s}]`

// The server fails when the stores hold a whole retention. The test needs idle cores, so it is not parallel.
// It can fail on gaps in the lowest rendition; see journal/survivors.md.
func TestSurvivorsCarryTheHighestAdmittedLoad(t *testing.T) {
	if !*isEnabled {
		t.Skip("pass -overload to run this test")
	}
	cpus := listAllowedCPUs(t)[:3]
	r := &loadRun{t: t, Run: loadrun.Start(t, loadrun.Options{
		Cluster:      localcluster.Options{TLS: true, GetServerCPUs: func(index int) []int { return cpus[index : index+1] }},
		ScenarioText: []byte(survivorScenario), PayloadScale: 0.01, AllowsServerExits: true,
	})}
	r.sleepUntil(124)
	require.NoError(t, r.RecordFault(history.ServerFault{Server: r.GetURLs()[0], Action: "kill"}))
	r.GetServers()[0].Kill()
	r.result = r.WaitForResult()
	t.Logf("before: %+v; after: %+v", r.summarizePeriod(100, 120), r.summarizePeriod(120, 170))
	require.Positive(t, r.result.OverloadRefusals)
	require.Zero(t, r.result.ViolationCounts["source_late"])
	last := r.summarizePeriod(150, 170)
	require.Equal(t, last.sourceCount, last.published[0], "the lowest rendition has gaps")
}

const weakServerScenario = `
duration: 100s
load: 0.6
channels: [{name: streams, count: 600}]
workers: [{name: runners, count: 600, speed: [0.8, 1.2]}]`

// From second 16, one of six servers has 40% of the CPU time that it used before. The first takeover from it counts as a failure.
func TestServerWithTooLittleCPUTimeCostsNoRendition(t *testing.T) {
	if !*isEnabled {
		t.Skip("pass -overload to run this test")
	}
	const periodMicroseconds, measuredSeconds = 10_000, 8
	r := &loadRun{t: t, Run: loadrun.Start(t, loadrun.Options{
		Cluster: localcluster.Options{TLS: true, ServerCount: 6}, ScenarioText: []byte(weakServerScenario), PayloadScale: 0.01,
	})}
	weak := r.GetServers()[4]
	group := r.createControlGroup("cpu", weak)
	r.sleepUntil(16 - measuredSeconds)
	startTime := readCPUTime(t, weak.GetPID())
	r.sleepUntil(16)
	cores := (readCPUTime(t, weak.GetPID()) - startTime).Seconds() / measuredSeconds
	require.NoError(t, r.RecordFault(history.ServerFault{Server: r.GetURLs()[4], Action: fmt.Sprintf("40%% of %.2f cores", cores)}))
	group.writeSetting(t, "cpu.cfs_period_us", strconv.Itoa(periodMicroseconds))
	group.writeSetting(t, "cpu.cfs_quota_us", strconv.Itoa(max(1000, int(0.4*cores*periodMicroseconds))))
	r.result = r.WaitForResult()
	total := r.summarizePeriod(30, 100)
	t.Logf("%.2f cores: %+v", cores, total)
	require.NoError(t, r.result.Err())
	require.Zero(t, total.shed)
	require.Zero(t, total.missed[0])
	require.Less(t, 1000*(total.missed[1]+total.missed[2]+total.missed[3]), 3*total.sourceCount)
}
