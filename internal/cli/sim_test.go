package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSimWritesReportsAndRefusesBadFlags(t *testing.T) {
	const line = "sim ../../scenarios/smoke.yaml --duration 5s "
	reportPath := filepath.Join(t.TempDir(), "report.json")
	require.Contains(t, requireSuccess(t, line+"--seed 7 --report "+reportPath), "seed 7")
	require.FileExists(t, reportPath)
	requireFailure(t, line+"--scale 0", "--scale is 0")
	requireFailure(t, line+"--html "+filepath.Join(t.TempDir(), "missing", "report.html"), "report file")
}
