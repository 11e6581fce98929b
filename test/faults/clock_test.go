package faults

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// clockPatch follows the line of time.Now that reads both clocks. Every 7 s, at an instant that depends
// on the process, the wall clock jumps by 10 or 20 minutes: to 10 minutes behind, right, 10 ahead, and behind again.
const (
	clockReading = "\tsec, nsec, mono := runtimeNow()\n"
	clockPatch   = "\tsec += ((mono-startNano)/7e9%3 - 1) * 600\n"
)

// Every server and worker has a wrong clock, and so does the load tool.
func TestWallClocksThatJump(t *testing.T) {
	var binary string
	if *faultSet == "long" { // Before any test runs in parallel, because the build takes every core.
		binary = buildWithJumpingClock(t)
	}
	requireFaultSet(t, "long")
	r := startRun(t, localcluster.Options{Binary: binary, TLS: true, Partitionable: true}, 90*time.Second)
	for _, offset := range []time.Duration{-10 * time.Minute, 10 * time.Minute} {
		r.waitUntil("a server's clock is wrong by "+offset.String(), func() bool {
			response, err := r.HTTPClient.Head(r.GetServers()[0].URL + "/healthz")
			require.NoError(t, err)
			defer response.Body.Close()
			date, err := http.ParseTime(response.Header.Get("Date"))
			require.NoError(t, err)
			return time.Until(date).Round(time.Minute) == offset
		})
	}
	for _, f := range []fault{crash, pause, partition} {
		r.runFault(f, r.findLeader(), 4*time.Second)
	}
	r.requirePromises()
}

// buildWithJumpingClock builds sparecast with a patched package time. Linux has no wall clock per
// process, and Go reads it without a library call that could be replaced.
func buildWithJumpingClock(t *testing.T) (binary string) {
	root, err := exec.CommandContext(t.Context(), "go", "env", "GOROOT").Output()
	require.NoError(t, err)
	originalPath, directory := filepath.Join(strings.TrimSpace(string(root)), "src/time/time.go"), t.TempDir()
	original, err := os.ReadFile(originalPath)
	require.NoError(t, err)
	writeFile := func(name string, data []byte) (path string) {
		path = filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(path, data, 0o600))
		return path
	}
	patchedPath := writeFile("time.go", []byte(strings.Replace(string(original), clockReading, clockReading+clockPatch, 1)))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{originalPath: patchedPath}})
	require.NoError(t, err)
	binary = filepath.Join(directory, "sparecast")
	testenv.RunProgram(t, "go", "build", "-overlay", writeFile("overlay.json", overlay), "-o", binary, "../../cmd/sparecast")
	return binary
}
