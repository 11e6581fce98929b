package bench_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cli"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/tools/bench"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/report"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

func TestMain(m *testing.M) { testenv.RunTestsOrMain(m, cli.Main) }

const scenarioText = `
duration: 10s
load: 0.3
channels: [{name: streams, count: 6, phase: aligned}]
workers: [{name: runners, count: 12, round_trip: 10ms}]
viewers: {count: 5}
events:
  - {at: 500ms, action: pause, target: runners, fraction: 0.25, duration: 12s}
  - {at: 5s, action: kill, target: job_server}
`

// runBench returns the report of scenarioText, in two parts, once it has checked what every run must show.
func runBench(t *testing.T, arguments ...string) *bench.Result {
	directory := t.TempDir()
	scenarioPath, reportPath := filepath.Join(directory, "scenario.yaml"), filepath.Join(directory, "report.json")
	require.NoError(t, os.WriteFile(scenarioPath, []byte(scenarioText), 0o600))
	command := cli.NewRootCommand()
	command.SetOut(t.Output())
	command.SetErr(t.Output())
	command.SetArgs(append([]string{"bench", scenarioPath, "--report", reportPath, "--payload-scale", "0.01", "--parts", "2", "--allow-lag"}, arguments...))
	require.NoError(t, command.ExecuteContext(t.Context()))

	data, err := os.ReadFile(reportPath)
	require.NoError(t, err)
	var result bench.Result
	require.NoError(t, json.Unmarshal(data, &result))
	require.Equal(t, "passed", result.Verdict)
	require.Equal(t, 2, result.LoadTool.PartCount)
	require.EqualValues(t, 6*3, result.Coverage.SegmentCount)
	require.Greater(t, result.Coverage.ObjectCount, result.Coverage.SegmentCount)
	require.Positive(t, result.Coverage.ResultCount)
	require.Positive(t, result.StorageWritesPerSecond)
	require.Positive(t, result.ServerCPUMsPerSegment)
	require.Positive(t, result.ServerSentMBPerSegment)
	require.Len(t, result.Faults, 1)
	for _, phase := range []report.Phase{report.PhaseSave, report.PhaseQueue, report.PhaseFetch, report.PhaseEncode, report.PhaseResult, report.PhaseTotal} {
		require.Positive(t, result.Phases[phase].Count, phase)
	}
	require.NotEmpty(t, result.Phases[report.PhaseSave].ByServer)
	return &result
}

func TestRunOnALocalCluster(t *testing.T) {
	t.Parallel()
	result := runBench(t, "--data-dir", t.TempDir())
	require.Equal(t, "kill", result.Faults[0].Action)
}

func TestRunOnARunningClusterWithTLS(t *testing.T) {
	t.Parallel()
	binary, err := os.Executable()
	require.NoError(t, err)
	secretPath := filepath.Join(t.TempDir(), "origin.secret")
	require.NoError(t, os.WriteFile(secretPath, []byte("origin-secret-of-the-test"), 0o600))
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{
		Binary: binary, Directory: t.TempDir(), TLS: true,
		ConfigureServer: func(_ int, c *config.Config) { c.Secrets.OriginSecretFile = secretPath },
	})
	require.NoError(t, err)
	defer cluster.Close()
	var servers, killCases []string
	for _, server := range cluster.GetServers() {
		servers = append(servers, server.Name+"="+server.URL)
		killCases = append(killCases, fmt.Sprintf("%s) kill -9 %d;;", server.Name, server.GetPID()))
	}
	result := runBench(t, "--server", strings.Join(servers, ","), "--ca-file", cluster.CAFile, "--join-token-file", cluster.JoinTokenFile,
		"--admin-token-file", cluster.GetServers()[0].Config.Secrets.AdminTokenFile,
		"--fault-command", "case $SPARECAST_FAULT_SERVER in "+strings.Join(killCases, " ")+" esac")

	for _, server := range cluster.GetServers() {
		require.Equal(t, server.URL != result.Faults[0].Server, server.IsRunning(), server.Name)
	}
	page, err := cluster.Admin.ListChannels(t.Context(), admin.ChannelQuery{})
	require.NoError(t, err)
	require.Empty(t, page.Channels)
}

type writerFunc func([]byte)

func (w writerFunc) Write(data []byte) (int, error) {
	w(data)
	return len(data), nil
}

func TestStoppedRunWritesItsReport(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	scenarioPath, reportPath := filepath.Join(directory, "scenario.yaml"), filepath.Join(directory, "report.json")
	text := "{duration: 1h, load: 0.3, channels: [{name: streams, count: 6}], workers: [{name: runners, count: 12}]}"
	require.NoError(t, os.WriteFile(scenarioPath, []byte(text), 0o600))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	command := cli.NewRootCommand()
	command.SetOut(t.Output())
	command.SetErr(writerFunc(func(line []byte) {
		if bytes.Contains(line, []byte("segments checked")) && !bytes.Contains(line, []byte("results 0,")) {
			stop()
		}
	}))
	command.SetArgs([]string{"bench", scenarioPath, "--report", reportPath, "--payload-scale", "0.01", "--data-dir", directory})
	require.ErrorContains(t, command.ExecuteContext(ctx), "the run was stopped after")

	data, err := os.ReadFile(reportPath)
	require.NoError(t, err)
	var result bench.Result
	require.NoError(t, json.Unmarshal(data, &result))
	require.Empty(t, result.Violations)
	require.Equal(t, "invalid", result.Verdict)
	require.Positive(t, result.Coverage.SegmentCount)
	require.Len(t, result.Timeline, int(result.DurationSeconds))
	require.Less(t, result.DurationSeconds, 3600.0)
}
