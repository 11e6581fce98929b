package faults

import (
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/tools/bench"
	"github.com/pocket-arena/sparecast/internal/tools/history"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/report"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
	"github.com/pocket-arena/sparecast/test/loadrun"
)

const (
	// conditionTimeout bounds every wait for which the product promises no time.
	conditionTimeout = time.Minute
	// warmUp lets every channel save its first segments.
	warmUp = 8 * time.Second
	// returnWait is the wait of a slow server, which doubles with each relapse (docs/metadata.md).
	returnWait = 5 * time.Second
	// maxRelapseTime is the most that those doublings may add to the time for a test's faults.
	maxRelapseTime = 30 * time.Second

	// The paused workers deliver different, valid bytes after the owners have changed several times.
	scenarioFormat = `
duration: %v
seed: %d
load: 0.6
channels: [{name: streams, count: %d}]
workers: [{name: runners, count: %d, speed: [0.6, 1.4], lifetime: 10m}]
viewers: {count: %[4]d, link_mbps: [2, 30]}
events: [{at: 7s, action: pause, target: runners, fraction: 0.15, duration: %v}]
`
)

// loadRun is a local cluster under the load of the bench tool.
type loadRun struct {
	*loadrun.Run
	t       *testing.T
	endTime time.Time // The faults and their repairs must end before it.
	// relapseReserve is the part of the load after endTime, and slowCounts counts the faults that have made each server slow.
	relapseReserve time.Duration
	slowCounts     map[string]int
}

// startRun returns once the load is warm. The load ends after duration.
func startRun(t *testing.T, options localcluster.Options, duration time.Duration) *loadRun {
	return startRunWithChannels(t, options, duration, *channelCount)
}

// startRunWithChannels starts three workers per channel.
func startRunWithChannels(t *testing.T, options localcluster.Options, duration time.Duration, channelCount int) *loadRun {
	return startScenario(t, options, duration, formatScenario(duration, 0, channelCount))
}

// startRunWithRelapses is startRun for faults that make one server slow repeatedly. Its load continues for maxRelapseTime,
// but the faults may exceed duration only by what their relapses have added to the waits.
func startRunWithRelapses(t *testing.T, options localcluster.Options, duration time.Duration) *loadRun {
	r := startScenario(t, options, duration, formatScenario(duration, maxRelapseTime, *channelCount))
	r.relapseReserve = maxRelapseTime
	return r
}

// addSlowFault postpones endTime by the time that a relapse adds to the wait of server.
func (r *loadRun) addSlowFault(server *localcluster.Server) {
	extension := min(r.relapseReserve, returnWait<<min(r.slowCounts[server.Name], 5)-returnWait)
	r.endTime, r.relapseReserve = r.endTime.Add(extension), r.relapseReserve-extension
	r.slowCounts[server.Name]++
}

// formatScenario returns a scenario whose events depend on duration, and whose load lasts extension longer.
func formatScenario(duration, extension time.Duration, channelCount int) []byte {
	return fmt.Appendf(nil, scenarioFormat, duration+extension, *faultSeed, channelCount, 3*channelCount, min(duration*2/3, 3*time.Minute))
}

// startScenario is startRun with another scenario. Set options.Partitionable only for faults of links: the proxies
// run in the test's process, so a pause of that process interrupts all traffic between the servers.
func startScenario(t *testing.T, options localcluster.Options, duration time.Duration, scenarioText []byte) *loadRun {
	t.Cleanup(func() { repeatLaggingTest(t) }) // It follows the end of the cluster.
	run := loadrun.Start(t, loadrun.Options{
		Cluster: options, PayloadScale: 0.01, AllowsServerExits: true, AllowsLag: *repeatsLaggingRun, ScenarioText: scenarioText,
	})
	time.Sleep(warmUp)
	return &loadRun{Run: run, t: t, endTime: run.StartTime.Add(duration), slowCounts: map[string]int{}}
}

// recordFault tells the checker about a fault of the server at serverURL, or of all if that is
// empty. The returned function records the recovery.
func (r *loadRun) recordFault(serverURL, action string) (recordRecovery func()) {
	require.NoError(r.t, r.RecordFault(history.ServerFault{Server: serverURL, Action: action}))
	return func() {
		require.NoError(r.t, r.RecordFault(history.ServerFault{Server: serverURL, Action: action, IsRecovery: true}))
	}
}

// finish waits for the end of the load. It logs the slowest source segment from each fault to the next.
func (r *loadRun) finish() *bench.Result {
	r.t.Logf("the faults ended %v before their time limit", time.Until(r.endTime).Round(time.Second))
	require.True(r.t, time.Now().Before(r.endTime), "the faults and their repairs exceeded their time limit")
	result := r.WaitForResult()
	if *repeatsLaggingRun && result.LoadTool.HasLagged {
		laggingTests.Store(r.t.Name(), true)
	}
	faults := slices.DeleteFunc(slices.Clone(result.Faults), func(fault report.Fault) bool { return fault.IsRecovery })
	for index, fault := range faults {
		rows := result.Timeline
		if index+1 < len(faults) {
			rows = rows[:int(faults[index+1].TimeSeconds)]
		}
		var slowest int64
		for _, row := range rows[int(fault.TimeSeconds):] {
			slowest = max(slowest, row.SourcePublishMsMax)
		}
		r.t.Logf("%6.1f s  source_publish_ms_max %5d  %s", fault.TimeSeconds, slowest, fault.Action)
	}
	require.NoError(r.t, result.WriteSummary(r.t.Output()))
	return result
}

// requirePromises finishes a run in which only one server failed at a time.
func (r *loadRun) requirePromises() *bench.Result {
	result := r.finish()
	r.requireCleanResult(result)
	return result
}

func (r *loadRun) requireCleanResult(result *bench.Result) {
	require.NoError(r.t, result.Err())
	require.Zero(r.t, result.OverloadRefusals, "the run had less load than its scenario")
	require.Zero(r.t, result.LowestGapCount, "gaps in the lowest rendition of channels whose owner did not fail; segments with any such gap were saved in the seconds %v",
		result.ListGapSeconds(media.NewDefaultLadder()[0].Name))
	require.Less(r.t, result.SourcePublishMsMax, int64(8000))
}

func (r *loadRun) waitUntil(description string, condition func() bool) {
	r.t.Helper()
	testenv.WaitUntil(r.t, conditionTimeout, description, func() bool {
		isMet := condition()
		if !isMet {
			time.Sleep(100 * time.Millisecond) // A status request reaches every server.
		}
		return isMet
	})
}

func (r *loadRun) getStatus() admin.Status {
	status, err := r.Admin.GetStatus(r.t.Context())
	require.NoError(r.t, err)
	return status
}

// waitUntilRepaired returns once the cluster tolerates another failure: all registered servers are
// ready, every member votes, and every object has two copies.
func (r *loadRun) waitUntilRepaired() {
	r.t.Helper()
	isDegraded := func(server admin.ServerStatus) bool {
		process := r.findServer(server.Name)
		require.True(r.t, process.IsRunning(), "%s has exited", server.Name)
		_, isMember := process.Config.FindMember()
		isVoter := server.EtcdRole == admin.EtcdLeader || server.EtcdRole == admin.EtcdFollower
		return !server.Live || server.Error != "" || server.DiskFailing || server.UnderReplicated > 0 || isMember != isVoter || !process.IsReady(r.t.Context())
	}
	// A status can predate the registration of a server that has just become ready, so one is not enough.
	healthyCount := 0
	r.waitUntil("the cluster is repaired", func() bool {
		status := r.getStatus()
		if healthyCount++; !status.HasQuorum || len(status.Servers) == 0 || slices.ContainsFunc(status.Servers, isDegraded) {
			healthyCount = 0
		}
		return healthyCount > 2
	})
}

func (r *loadRun) findServer(name string) *localcluster.Server {
	servers := r.GetServers()
	return servers[slices.IndexFunc(servers, func(server *localcluster.Server) bool { return server.Name == name })]
}

// listSourceDirectories returns the path of the directory of each channel's source playlist.
func (r *loadRun) listSourceDirectories() (paths []string) {
	page, err := r.Admin.ListChannels(r.t.Context(), admin.ChannelQuery{})
	require.NoError(r.t, err)
	for _, channel := range page.Channels {
		paths = append(paths, "/hls/"+channel.Name+"/source/")
	}
	return paths
}

// fetchSources returns the content of the listed source segments by path.
func (r *loadRun) fetchSources(server *localcluster.Server) map[string]string {
	contents := map[string]string{}
	for _, directory := range r.listSourceDirectories() {
		_, text := r.FetchURL(server.URL + directory + "index.m3u8")
		for line := range strings.FieldsSeq(text) {
			if line[0] != '#' {
				status, content := r.FetchURL(server.URL + path.Join(directory, line))
				require.Equal(r.t, http.StatusOK, status, content)
				contents[path.Join(directory, line)] = content
			}
		}
	}
	require.NotEmpty(r.t, contents)
	return contents
}

// requireSources checks that a result of fetchSources is still served.
func (r *loadRun) requireSources(server *localcluster.Server, contents map[string]string) {
	for objectPath, expected := range contents {
		status, content := r.FetchURL(server.URL + objectPath)
		require.True(r.t, status == http.StatusOK && content == expected, "%s has status %d or other bytes", objectPath, status)
	}
}
