package integration

import (
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

const (
	alertsPath     = "../../deploy/prometheus/alerts.yaml"
	alertTestsPath = "../../deploy/prometheus/alerts_test.yaml"
	monitoringPath = "../../docs/monitoring.md"
)

// findNames returns the distinct values of the pattern's first group, sorted.
func findNames(pattern, text string) []string {
	names := map[string]bool{}
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		names[match[1]] = true
	}
	return slices.Sorted(maps.Keys(names))
}

func findNamesInFile(t *testing.T, pattern, path string) []string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	names := findNames(pattern, string(content))
	require.NotEmpty(t, names, "%s in %s", pattern, path)
	return names
}

func TestAlertRulesPassTheirUnitTests(t *testing.T) {
	promtool := testenv.RequireProgram(t, "promtool")
	for _, arguments := range [][]string{
		{"check", "config", "--syntax-only", "../../deploy/prometheus/prometheus.yaml"},
		{"check", "rules", alertsPath},
		{"test", "rules", alertTestsPath},
	} {
		output, err := exec.Command(promtool, arguments...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
}

func TestEveryAlertIsTestedAndDocumented(t *testing.T) {
	alerts := findNamesInFile(t, `- alert: (\w+)`, alertsPath)
	require.Equal(t, alerts, findNamesInFile(t, `alertname: (\w+)`, alertTestsPath))
	require.Equal(t, alerts, findNamesInFile(t, "`(Sparecast[A-Z]\\w+)`", monitoringPath))
}

func TestAlertsAndManualNameExistingMetrics(t *testing.T) {
	c := startCluster(t, localcluster.Options{TLS: true}, startReceiver(t).configureServer)
	baseURL, streamKey := c.GetURLs()[0], c.createChannel("match")
	// A metric with labels appears only after its first event.
	c.uploadSegment(baseURL, "match", streamKey, 0)
	c.sendSegment(baseURL, "match", "wrong-key", 1)
	c.fetchURL(baseURL + getPlaylistPath("absent", "source"))
	var metrics string
	c.waitUntil("a webhook has been sent", func() bool {
		metrics = ""
		for _, url := range c.GetURLs() {
			metrics += c.fetchURL(url + "/metrics").body
		}
		return strings.Contains(metrics, "sparecast_webhook_attempts_total")
	})

	require.Subset(t, findNames(`(?m)^(sparecast_\w+)`, metrics), findNamesInFile(t, `(sparecast_\w*[a-z])\b`, alertsPath))
	require.Contains(t, metrics, `sparecast_ingest_save_seconds_bucket{le="8"}`, "SparecastSourceLate needs this bucket")
	require.Subset(t, findNamesInFile(t, "`(sparecast_\\w+)", monitoringPath), findNames(`# TYPE (sparecast_\w+)`, metrics), "the manual lists every metric")
}
