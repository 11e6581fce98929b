package cli

import (
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGoInstallReportsTheRelease(t *testing.T) {
	for moduleVersion, expected := range map[string]string{
		"(devel)":     release,
		"v" + release: release,
		"v0.0.0-20270110052021-7d98cfbb1234+dirty": release + "+git20270110052021.7d98cfbb",
	} {
		require.Equal(t, expected, formatVersion(&debug.BuildInfo{Main: debug.Module{Version: moduleVersion}}))
	}
}

func TestShippedFilesNameTheRelease(t *testing.T) {
	for path, expected := range map[string]string{
		"CHANGELOG.md":                  "\n## " + release + "\n",
		"api/openapi.yaml":              "\n  version: " + release + "\n",
		"deploy/kubernetes/worker.yaml": "/sparecast:" + release + "\n",
	} {
		content, err := os.ReadFile(filepath.Join("../..", path))
		require.NoError(t, err)
		require.True(t, strings.Contains(string(content), expected), "%s lacks %q", path, expected)
	}
}
