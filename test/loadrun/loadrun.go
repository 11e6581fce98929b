// Package loadrun runs a local cluster under the load tool, for tests that act on it meanwhile.
package loadrun

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/tools/bench"
	"github.com/pocket-arena/sparecast/internal/tools/history"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

// maxLogSize is the number of bytes of each server's log that a failed test prints.
const maxLogSize = 20_000

// Options configure a Run.
type Options struct {
	// Cluster needs no Directory. Its Binary defaults to the test's, which must use testenv.RunTestsOrMain.
	Cluster    localcluster.Options
	LoadBinary string // Runs the load; the default is Cluster.Binary.
	// StartWorkers, if set, starts processes in place of the scenario's workers.
	StartWorkers func(*localcluster.Cluster)
	ScenarioText []byte
	PayloadScale float64
	// AllowsServerExits is for a test that stops and starts servers. Otherwise an exit fails the load.
	AllowsServerExits bool
	// AllowsLag is that of bench.Load.
	AllowsLag bool
	// HistoryDirectory, if set, receives the load's history.
	HistoryDirectory string
}

// Run is a cluster and its load. Both end with the test.
type Run struct {
	*localcluster.Cluster
	// StartTime is time 0 of the scenario.
	StartTime time.Time
	// RecordFault tells the checker about a fault or a recovery.
	RecordFault func(history.ServerFault) error

	t      *testing.T
	done   chan struct{} // Closed once result or err is set.
	result *bench.Result
	err    error
}

// Start returns at StartTime.
func Start(t *testing.T, options Options) *Run {
	self, err := os.Executable()
	require.NoError(t, err)
	options.Cluster.Binary, options.Cluster.Directory = cmp.Or(options.Cluster.Binary, self), t.TempDir()
	r := &Run{t: t, done: make(chan struct{})}
	r.Cluster, err = localcluster.Start(t.Context(), options.Cluster)
	require.NoError(t, err)
	t.Cleanup(r.closeCluster)
	startDiskProbe(t)
	if options.StartWorkers != nil {
		options.StartWorkers(r.Cluster)
	}

	started := make(chan struct{})
	benchOptions := r.buildBenchOptions(options)
	benchOptions.RunFaults = func(_ context.Context, record func(history.ServerFault) error) error {
		r.RecordFault, r.StartTime = record, time.Now()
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
	return r
}

func (r *Run) buildBenchOptions(options Options) bench.Options {
	parsed, err := scenario.Parse(options.ScenarioText)
	require.NoError(r.t, err)
	plan, err := scenario.Expand(parsed, scenario.Options{Scale: 1, Ladder: media.NewDefaultLadder()})
	require.NoError(r.t, err)
	var cluster bench.Cluster = bench.NewLocalCluster(r.Cluster)
	if options.AllowsServerExits {
		cluster = &bench.RemoteCluster{Servers: cluster.ListServers()}
	}
	return bench.Options{
		Load: bench.Load{
			ScenarioName: r.t.Name(), ScenarioText: options.ScenarioText, Plan: plan,
			PayloadScale: options.PayloadScale, ViewerSample: new(1.0), AllowsRefusals: true, AllowsLag: options.AllowsLag,
			ExternalWorkers: options.StartWorkers != nil,
		},
		Cluster: cluster, TLSConfig: r.TLSConfig, Output: io.Discard,
		PartCommand: []string{
			cmp.Or(options.LoadBinary, options.Cluster.Binary), "bench", "part", "--server", strings.Join(r.GetURLs(), ","),
			"--ca-file=" + r.CAFile, "--history-dir=" + options.HistoryDirectory,
			"--join-token-file", r.JoinTokenFile, "--admin-token-file", r.GetServers()[0].Config.Secrets.AdminTokenFile,
		},
	}
}

func (r *Run) closeCluster() {
	r.Close()
	for _, server := range r.GetServers() {
		if log, err := os.ReadFile(server.LogPath); err == nil && r.t.Failed() {
			r.t.Logf("log of %s:\n%s", server.Name, log[max(0, len(log)-maxLogSize):])
		}
	}
}

// WaitForResult returns at the end of the load.
func (r *Run) WaitForResult() *bench.Result {
	<-r.done
	require.NoError(r.t, r.err)
	return r.result
}

// FetchURL sends a GET request that must get a response.
func (r *Run) FetchURL(url string) (status int, body string) {
	request, err := http.NewRequestWithContext(r.t.Context(), http.MethodGet, url, nil)
	require.NoError(r.t, err)
	response, err := r.HTTPClient.Do(request)
	require.NoError(r.t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(r.t, err)
	return response.StatusCode, string(data)
}
