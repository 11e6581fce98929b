package faults

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/admin"
	"github.com/pocket-arena/sparecast/internal/bench"
	"github.com/pocket-arena/sparecast/internal/history"
	"github.com/pocket-arena/sparecast/internal/localcluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/report"
	"github.com/pocket-arena/sparecast/internal/scenario"
	"github.com/pocket-arena/sparecast/internal/testenv"
)

const (
	// conditionTimeout bounds every wait for which the product promises no time.
	conditionTimeout = time.Minute
	// warmUp lets every channel save its first segments.
	warmUp = 8 * time.Second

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
	*localcluster.Cluster
	t       *testing.T
	endTime time.Time
	record  func(history.ServerFault) error
	done    chan struct{} // Closed once result or err is set.
	result  *bench.Result
	err     error
}

// startRun returns once the load is warm. The load ends after duration.
func startRun(t *testing.T, options localcluster.Options, duration time.Duration) *loadRun {
	self, err := os.Executable()
	require.NoError(t, err)
	options.Binary = cmp.Or(options.Binary, self)
	options.Directory, options.Partitionable = t.TempDir(), true
	r := &loadRun{t: t, done: make(chan struct{})}
	r.Cluster, err = localcluster.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(r.close)

	started := make(chan struct{})
	benchOptions := r.buildBenchOptions(options.Binary, duration)
	benchOptions.RunFaults = func(_ context.Context, record func(history.ServerFault) error) error {
		r.record, r.endTime = record, time.Now().Add(duration)
		close(started)
		return nil
	}
	go func() {
		defer close(r.done)
		r.result, r.err = bench.Run(t.Context(), benchOptions)
	}()
	t.Cleanup(func() { <-r.done })
	select {
	case <-started:
	case <-r.done:
		require.NoError(t, r.err)
	}
	time.Sleep(warmUp)
	return r
}

func (r *loadRun) buildBenchOptions(binary string, duration time.Duration) bench.Options {
	text := fmt.Appendf(nil, scenarioFormat, duration, *faultSeed, *channelCount, 3**channelCount, min(duration*2/3, 3*time.Minute))
	parsed, err := scenario.Parse(text)
	require.NoError(r.t, err)
	plan, err := scenario.Expand(parsed, scenario.Options{Scale: 1, Ladder: media.NewDefaultLadder()})
	require.NoError(r.t, err)
	// The tests stop and start the processes themselves, so the tool must not supervise them.
	servers := &bench.RemoteCluster{Servers: bench.NewLocalCluster(r.Cluster).ListServers()}
	return bench.Options{
		Load:    bench.Load{ScenarioName: r.t.Name(), ScenarioText: text, Plan: plan, PayloadScale: 0.01, ViewerSample: new(1.0), AllowsRefusals: true},
		Cluster: servers, TLSConfig: r.TLSConfig, Output: io.Discard,
		PartCommand: []string{
			binary, "bench", "part", "--server", strings.Join(r.GetURLs(), ","), "--ca-file=" + r.CAFile,
			"--join-token-file", r.JoinTokenFile, "--admin-token-file", r.GetServers()[0].Config.Secrets.AdminTokenFile,
		},
	}
}

func (r *loadRun) close() {
	r.Close()
	for _, server := range r.GetServers() {
		if log, err := os.ReadFile(server.LogPath); err == nil && r.t.Failed() {
			r.t.Logf("log of %s:\n%s", server.Name, log[max(0, len(log)-20_000):])
		}
	}
}

// recordFault tells the checker about a fault of the server at serverURL, or of all if that is
// empty. The returned function records the recovery.
func (r *loadRun) recordFault(serverURL, action string) (recordRecovery func()) {
	require.NoError(r.t, r.record(history.ServerFault{Server: serverURL, Action: action}))
	return func() {
		require.NoError(r.t, r.record(history.ServerFault{Server: serverURL, Action: action, IsRecovery: true}))
	}
}

// finish waits for the end of the load. It logs the slowest source segment from each fault to the next.
func (r *loadRun) finish() *bench.Result {
	r.t.Logf("the faults ended %v before the load", time.Until(r.endTime).Round(time.Second))
	require.True(r.t, time.Now().Before(r.endTime), "the load ended before the faults did")
	<-r.done
	require.NoError(r.t, r.err)
	faults := slices.DeleteFunc(slices.Clone(r.result.Faults), func(fault report.Fault) bool { return fault.IsRecovery })
	for index, fault := range faults {
		rows := r.result.Timeline
		if index+1 < len(faults) {
			rows = rows[:int(faults[index+1].TimeSeconds)]
		}
		var slowest int64
		for _, row := range rows[int(fault.TimeSeconds):] {
			slowest = max(slowest, row.SourcePublishMsMax)
		}
		r.t.Logf("%6.1f s  source_publish_ms_max %5d  %s", fault.TimeSeconds, slowest, fault.Action)
	}
	require.NoError(r.t, r.result.WriteSummary(r.t.Output()))
	return r.result
}

// requirePromises finishes a run in which only one server failed at a time.
func (r *loadRun) requirePromises() *bench.Result {
	result := r.finish()
	require.NoError(r.t, result.Err())
	if *faultSet == "long" { // The short set also runs on small machines, which may have to refuse a start.
		require.Zero(r.t, result.OverloadRefusals, "the run had less load than its scenario")
	}
	require.Zero(r.t, result.StallSeconds)
	require.Less(r.t, result.SourcePublishMsMax, int64(8000))
	return result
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

func (r *loadRun) fetchURL(url string) (status int, body string) {
	request, err := http.NewRequestWithContext(r.t.Context(), http.MethodGet, url, nil)
	require.NoError(r.t, err)
	response, err := r.HTTPClient.Do(request)
	require.NoError(r.t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(r.t, err)
	return response.StatusCode, string(data)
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
		_, text := r.fetchURL(server.URL + directory + "index.m3u8")
		for line := range strings.FieldsSeq(text) {
			if line[0] != '#' {
				status, content := r.fetchURL(server.URL + path.Join(directory, line))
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
		status, content := r.fetchURL(server.URL + objectPath)
		require.True(r.t, status == http.StatusOK && content == expected, "%s has status %d or other bytes", objectPath, status)
	}
}
