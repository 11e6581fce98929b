package virtual

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/platform/nettest"
	"github.com/pocket-arena/sparecast/internal/tools/bench"
	"github.com/pocket-arena/sparecast/internal/tools/bench/part"
	"github.com/pocket-arena/sparecast/internal/tools/history"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

// warmUp lets every channel save its first segments, and the scheduler learn the workers' speeds.
const warmUp = 12 * time.Second

// Load describes publishers, workers and viewers. The workers cover the demand with room to spare.
type Load struct {
	Duration       time.Duration
	ChannelCount   int     // Default: 12.
	WorkerCount    int     // Default: enough for one job each.
	SlotsPerWorker int     // Default: 1.
	PayloadScale   float64 // Default: 0.001.
	LatencyMode    string  // Default: standard.
	// LowLatencyCount of the channels have low latency, and the most viewers.
	LowLatencyCount int
	// Scenario, if set, is a scenario file that replaces the fields above, except PayloadScale.
	Scenario string
	// RoutesByHolder fetches each segment from a server that stores it, as the nginx edge does.
	RoutesByHolder bool
	// WorkerHost, if set, runs the workers apart from the other clients.
	WorkerHost *nettest.Host
}

func (l Load) formatScenario(seed uint64) string {
	channelCount, popular := cmp.Or(l.ChannelCount, 12), ""
	if l.LowLatencyCount > 0 {
		popular = fmt.Sprintf("{name: popular, count: %d, latency_mode: low}, ", l.LowLatencyCount)
	}
	return cmp.Or(l.Scenario, fmt.Sprintf(`
duration: %v
seed: %d
load: 0.6
channels: [%s{name: streams, count: %d, latency_mode: %q}]
workers: [{name: runners, count: %d, slots: %d, speed: [0.6, 1.4]}]
viewers: {count: %d, link_mbps: [2, 30]}
`, l.Duration, seed, popular, channelCount-l.LowLatencyCount, l.LatencyMode, cmp.Or(l.WorkerCount, 4*channelCount), cmp.Or(l.SlotsPerWorker, 1), channelCount))
}

// Run is a load on a cluster.
type Run struct {
	*Cluster
	StartTime, EndTime time.Time // Of the scenario.

	recordFault func(history.ServerFault) error
	done        chan struct{} // Closed once result or err is set.
	result      *bench.Result
	err         error
}

// StartLoad returns once the load is warm. The log's times count from the start of the load.
func (c *Cluster) StartLoad(load Load) *Run {
	text := []byte(load.formatScenario(c.seed))
	parsed, err := scenario.Parse(text)
	require.NoError(c.t, err)
	plan, err := scenario.Expand(parsed, scenario.Options{Scale: 1, Ladder: c.Servers[0].Config.Ladder})
	require.NoError(c.t, err)

	r, started := &Run{Cluster: c, done: make(chan struct{})}, make(chan struct{})
	coordinatorEnd, partEnd := net.Pipe()
	var servers []bench.Server
	for _, s := range c.Servers {
		if !s.Config.MetadataOnly {
			servers = append(servers, bench.Server{Name: s.Name, URL: s.URL})
		}
	}
	workers := c.Clients
	if load.WorkerHost != nil {
		workers = load.WorkerHost.StartProcess()
		context.AfterFunc(c.t.Context(), workers.Kill)
	}
	c.tasks.Go(func() {
		// The coordinator receives every error of the part.
		_ = part.Serve(c.t.Context(), partEnd, part.Options{
			Servers: c.ListURLs(), AdminToken: adminToken, JoinToken: joinToken, Dial: c.Clients.DialContext, DialFromWorker: workers.DialContext,
			HistoryDirectory: os.Getenv("VIRTUAL_HISTORY"),
		})
	})
	c.tasks.Go(func() {
		defer close(r.done)
		r.result, r.err = bench.Run(c.t.Context(), bench.Options{
			Load: bench.Load{
				ScenarioName: c.t.Name(), ScenarioText: text, Plan: plan, PayloadScale: cmp.Or(load.PayloadScale, 0.001), ViewerSample: new(1.0),
				RoutesByHolder: load.RoutesByHolder,
			},
			Cluster: &bench.RemoteCluster{Servers: servers}, PartCount: 1, PartConnection: coordinatorEnd, Output: io.Discard,
			RunFaults: func(_ context.Context, record func(history.ServerFault) error) error {
				r.recordFault, r.StartTime, r.EndTime = record, time.Now(), time.Now().Add(plan.Duration)
				c.logOrigin.Store(&r.StartTime)
				close(started)
				return nil
			},
		})
	})
	select {
	case <-started:
	case <-r.done:
		require.NoError(c.t, r.err)
	}
	time.Sleep(warmUp)
	return r
}

// RecordFault tells the checker about a fault of the server at serverURL, or of all if that is empty.
func (r *Run) RecordFault(serverURL, action string) (recordRecovery func()) {
	require.NoError(r.t, r.recordFault(history.ServerFault{Server: serverURL, Action: action}))
	r.Logger.Warn("FAULT", "action", action, "server", serverURL)
	return func() {
		r.Logger.Warn("REVERTED", "action", action, "server", serverURL)
		require.NoError(r.t, r.recordFault(history.ServerFault{Server: serverURL, Action: action, IsRecovery: true}))
	}
}

// RunFault holds a fault for duration, and waits until the cluster has repaired its effects.
func (r *Run) RunFault(fault Fault, s *Server, duration time.Duration) {
	r.t.Helper()
	recordRecovery := r.RecordFault(s.URL, fault.Name)
	revert := fault.Inject(r.Cluster, s)
	time.Sleep(duration)
	if fault.Name == OldDisk.Name { // The crash comes only now.
		recordRecovery()
		recordRecovery = r.RecordFault(s.URL, Crash.Name)
	}
	revert()
	recordRecovery()
	r.WaitUntilRepaired()
}

// WaitForResult returns at the end of the load.
func (r *Run) WaitForResult() *bench.Result {
	<-r.done
	require.NoError(r.t, r.err)
	return r.result
}

// RequirePromises finishes a run in which one server failed at a time.
func (r *Run) RequirePromises() *bench.Result {
	r.t.Helper()
	result := r.WaitForResult()
	require.NoError(r.t, result.Err())
	require.Zero(r.t, result.LowestGapCount, "gaps in the lowest rendition of channels whose owner did not fail; segments with any such gap were saved in the seconds %v",
		result.ListGapSeconds(r.Servers[0].Config.Ladder[0].Name))
	return result
}

// FetchSources returns the content of the listed source segments by path.
func (r *Run) FetchSources(s *Server) map[string]string {
	page, err := r.Admin.ListChannels(r.t.Context(), admin.ChannelQuery{})
	require.NoError(r.t, err)
	contents := map[string]string{}
	for _, channel := range page.Channels {
		directory := "/hls/" + channel.Name + "/source/"
		_, text := r.FetchURL(s.URL+directory+"index.m3u8", conditionTimeout)
		for line := range strings.FieldsSeq(text) {
			if line[0] != '#' {
				status, content := r.FetchURL(s.URL+path.Join(directory, line), conditionTimeout)
				require.Equal(r.t, http.StatusOK, status, content)
				contents[path.Join(directory, line)] = content
			}
		}
	}
	require.NotEmpty(r.t, contents)
	return contents
}

// RequireSources checks that a result of FetchSources is still served.
func (r *Run) RequireSources(s *Server, contents map[string]string) {
	for objectPath, expected := range contents {
		status, content := r.FetchURL(s.URL+objectPath, conditionTimeout)
		require.True(r.t, status == http.StatusOK && content == expected, "%s has status %d or other bytes", objectPath, status)
	}
}
