package cli

import (
	"runtime/debug"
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
