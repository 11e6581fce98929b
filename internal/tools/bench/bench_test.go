package bench

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/bench/part"
	"github.com/pocket-arena/sparecast/internal/tools/history"
	"github.com/pocket-arena/sparecast/internal/tools/report"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

func TestServerSelection(t *testing.T) {
	selector := serverSelector{servers: []Server{{"a", "http://a"}, {"b", "http://b"}, {"c", "http://c"}}, isFailed: map[int]bool{}}
	selector.addActivity(time.Second, part.Activity{UploadsByServer: map[string]int{"http://a": 100}})
	selector.addActivity(6*time.Second, part.Activity{
		UploadsByServer: map[string]int{"http://a": 1, "http://b": 2}, JobsByServer: map[string]int{"a": 1, "b": 9, "c": 2},
	})
	for _, step := range []struct {
		target   string
		expected int
	}{{scenario.TargetIngestServer, 1}, {scenario.TargetJobServer, 2}, {scenario.TargetRandomServer, 0}} {
		index, err := selector.acquireServer(scenario.ServerEvent{Target: step.target, Draw: 5})
		require.NoError(t, err)
		require.Equal(t, step.expected, index, step.target)
	}
	_, err := selector.acquireServer(scenario.ServerEvent{Target: scenario.TargetRandomServer})
	require.ErrorContains(t, err, "every server already has a fault")

	selector.releaseServer(0)
	selector.addActivity(7*time.Second, part.Activity{JobsByServer: map[string]int{"d": 1}})
	_, err = selector.acquireServer(scenario.ServerEvent{Target: scenario.TargetJobServer})
	require.ErrorContains(t, err, "the servers [d] are not among the given ones")
}

func TestServerSelectionByEtcdRole(t *testing.T) {
	for draw := range uint32(6) {
		selector := serverSelector{servers: []Server{{"a", "http://a"}, {"b", "http://b"}, {"c", "http://c"}}, isFailed: map[int]bool{}, leader: "b"}
		follower, err := selector.acquireServer(scenario.ServerEvent{Target: scenario.TargetFollowerServer, Draw: draw})
		require.NoError(t, err)
		require.NotEqual(t, 1, follower)
		leader, err := selector.acquireServer(scenario.ServerEvent{Target: scenario.TargetLeaderServer, Draw: draw})
		require.NoError(t, err)
		require.Equal(t, 1, leader)
	}
}

func TestCounterSumsAcrossRestarts(t *testing.T) {
	var c counter
	for _, reading := range [][2]float64{{10, 1}, {12, 1}, {15, 2}, {16, 2}} {
		c.update(reading[0], reading[1])
	}
	require.Equal(t, 2.0+15+1, c.total)
}

func TestSumMetricsAddsLabelledSeries(t *testing.T) {
	sums, err := sumMetrics(strings.NewReader("# HELP a text\na{x=\"1 2\"} 3\na{x=\"\"} 1e+01\nb 0.5\n"))
	require.NoError(t, err)
	require.Equal(t, map[string]float64{"a": 13, "b": 0.5}, sums)
}

func TestFaultCommandReceivesItsParameters(t *testing.T) {
	path := filepath.Join(t.TempDir(), "faults")
	t.Setenv("OUTPUT", path)
	cluster := &RemoteCluster{
		Servers:      []Server{{"a", "http://a"}},
		FaultCommand: `echo $SPARECAST_FAULT_PHASE $SPARECAST_FAULT_ACTION $SPARECAST_FAULT_SERVER $SPARECAST_FAULT_URL >>"$OUTPUT"`,
	}
	require.NoError(t, cluster.InjectFault(t.Context(), 0, scenario.ActionPause))
	require.NoError(t, cluster.RevertFault(t.Context(), 0, scenario.ActionPause))
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "inject pause a http://a\nrevert pause a http://a\n", string(text))
}

func TestRunFailsUnlessItIsValidAndWithoutViolation(t *testing.T) {
	for expected, change := range map[string]func(*Result, *report.Totals, *part.Health){
		"":                            func(*Result, *report.Totals, *part.Health) {},
		"promises were violated":      func(r *Result, _ *report.Totals, _ *part.Health) { r.Violations = make([]history.Violation, 1) },
		"no source segment was saved": func(r *Result, _ *report.Totals, _ *part.Health) { r.Coverage.SegmentCount = 0 },
		"not observed in time":        func(r *Result, _ *report.Totals, _ *part.Health) { r.Coverage.InconclusiveCount = 50 },
		"no rendition was published":  func(_ *Result, totals *report.Totals, _ *part.Health) { totals.Seconds = nil },
		"up to 2s late":               func(_ *Result, _ *report.Totals, h *part.Health) { h.MaxLag = 2 * time.Second },
		"for 10s in total":            func(_ *Result, _ *report.Totals, h *part.Health) { h.LaggingTime = 10 * time.Second },
		"stalled for 0.250 s":         func(r *Result, _ *report.Totals, _ *part.Health) { r.StallSeconds = 0.25 },
		"refused 3 attempts":          func(_ *Result, _ *report.Totals, h *part.Health) { h.OverloadCount = 3 },
		"had 1 errors":                func(_ *Result, _ *report.Totals, h *part.Health) { h.ErrorCount = 1 },
	} {
		result := &Result{Report: &report.Report{ClusterFigures: &report.ClusterFigures{Coverage: history.Coverage{SegmentCount: 100}}}}
		totals, health := &report.Totals{Seconds: []report.SecondTotals{{PublishedPixels: 1}}}, part.Health{}
		change(result, totals, &health)
		result.addHealth(0, health, time.Minute, false)
		result.checkCoverage(totals)
		result.checkRefusals(false)
		if expected == "" {
			require.NoError(t, result.Err())
		} else {
			require.ErrorContains(t, result.Err(), expected)
		}
	}
}

func TestRunWithAViolationIsFailedAndNeverInvalid(t *testing.T) {
	result := &Result{Report: &report.Report{ClusterFigures: &report.ClusterFigures{Coverage: history.Coverage{ViolationCount: 1}}}}
	result.Violations = make([]history.Violation, 1)
	result.addHealth(0, part.Health{StealShare: 0.41}, time.Minute, false)
	require.Empty(t, result.InvalidReasons)

	result.addHealth(1, part.Health{MaxLag: 2 * time.Second, OverloadCount: 3}, time.Minute, false)
	result.checkRefusals(false)
	verdict, err := result.computeVerdict()
	require.Equal(t, "failed", verdict)
	require.ErrorContains(t, err, "the run failed: promises were violated")
	require.NotContains(t, err.Error(), "invalid")
}

func TestAllowedLagIsOnlyReported(t *testing.T) {
	result := &Result{}
	result.addHealth(0, part.Health{MaxLag: 2 * time.Second, LaggingTime: 10 * time.Second}, time.Minute, true)
	require.Empty(t, result.InvalidReasons)
	require.EqualValues(t, 2000, result.LoadTool.LagMsMax)
	require.True(t, result.LoadTool.HasLagged)
}

func TestExpectedRefusalsKeepARunValid(t *testing.T) {
	result := &Result{OverloadRefusals: 3}
	result.checkRefusals(true)
	require.Empty(t, result.InvalidReasons)
}

func TestDeclaredFaultsAreRecordedInPairs(t *testing.T) {
	var faults []history.ServerFault
	handler := newDeclarationHandler([]Server{{"a", "http://a"}, {"c", "http://c"}}, func(declared ...history.ServerFault) error {
		faults = append(faults, declared...)
		return nil
	})
	for _, step := range []struct {
		method, path   string
		expectedStatus int
	}{
		{http.MethodPost, "/faults/b", http.StatusNotFound},
		{http.MethodDelete, "/faults/a", http.StatusConflict},
		{http.MethodPost, "/faults/a?action=pause", http.StatusNoContent},
		{http.MethodPost, "/faults/a", http.StatusConflict},
		{http.MethodPost, "/faults/c,a", http.StatusConflict},
		{http.MethodDelete, "/faults/a", http.StatusNoContent},
		{http.MethodPost, "/faults/a,b", http.StatusNotFound},
		{http.MethodPost, "/faults/c,a,c?action=kill", http.StatusNoContent},
	} {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(step.method, step.path, nil))
		require.Equal(t, step.expectedStatus, response.Code, step)
	}
	require.Equal(t, []history.ServerFault{
		{Server: "http://a", Action: "pause"}, {Server: "http://a", Action: "pause", IsRecovery: true},
		{Server: "http://a", Action: "kill"}, {Server: "http://c", Action: "kill"},
	}, faults)
}

func TestStealWithoutAViolationIsOnlyReported(t *testing.T) {
	result := &Result{Report: &report.Report{ClusterFigures: &report.ClusterFigures{}}}
	result.addHealth(0, part.Health{StealShare: 0.21}, time.Minute, false)
	require.NoError(t, result.Err())
	require.InDelta(t, 0.21, result.LoadTool.StealShareMax, 1e-9)
}
