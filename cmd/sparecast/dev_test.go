package main

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

const timeout = time.Minute

func TestMain(m *testing.M) { testenv.RunTestsOrMain(m, main) }

func startDev(t *testing.T, directory string, basePort int) (*exec.Cmd, localcluster.Manifest) {
	manifestPath := filepath.Join(directory, "cluster.json")
	require.NoError(t, os.RemoveAll(manifestPath))
	command := exec.Command(os.Args[0], "dev", "--data-dir", directory, "--base-port", strconv.Itoa(basePort), "--workers", "1", "--channels", "1")
	command.Stdout, command.Stderr = t.Output(), t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	var manifest localcluster.Manifest
	testenv.WaitUntil(t, timeout, "dev writes cluster.json", func() bool {
		require.False(t, testenv.HasExited(command.Process.Pid), "dev exited")
		data, err := os.ReadFile(manifestPath)
		return err == nil && json.Unmarshal(data, &manifest) == nil
	})
	require.Len(t, manifest.Servers, 3)
	require.Len(t, manifest.Workers, 1)
	return command, manifest
}

func fetchText(url string) string {
	response, err := http.Get(url)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	data, _ := io.ReadAll(response.Body)
	return string(data)
}

func TestDevPublishesRestartsAndLeavesNoChildren(t *testing.T) {
	directory := t.TempDir()
	clientFlag := "--client=" + filepath.Join(directory, "client.yaml")
	dev, manifest := startDev(t, directory, 0)
	testenv.WaitUntil(t, timeout, "the demo channel has a rendition entry", func() bool {
		return strings.Contains(fetchText(manifest.Servers[1].URL+"/hls/demo-1/160p30/index.m3u8"), "#EXTINF")
	})
	require.NoError(t, exec.Command(os.Args[0], "channel", "create", "kept", clientFlag).Run())

	require.NoError(t, syscall.Kill(manifest.Servers[0].PID, syscall.SIGKILL))
	testenv.WaitUntil(t, timeout, "status shows the killed server", func() bool {
		output, _ := exec.Command(os.Args[0], "status", clientFlag).Output()
		return strings.Contains(string(output), "server-1  down")
	})
	require.NoError(t, dev.Process.Signal(syscall.SIGTERM))
	require.NoError(t, dev.Wait())
	require.True(t, testenv.HasExited(manifest.Servers[2].PID))
	require.True(t, testenv.HasExited(manifest.Workers[0].PID))

	basePort, err := strconv.Atoi(strings.TrimPrefix(manifest.Servers[0].URL, "http://127.0.0.1:"))
	require.NoError(t, err)
	dev, manifest = startDev(t, directory, basePort)
	require.NoError(t, exec.Command(os.Args[0], "channel", "get", "kept", clientFlag).Run())
	require.NoError(t, dev.Process.Kill())
	testenv.WaitUntil(t, timeout, "the children die with dev", func() bool {
		return testenv.HasExited(manifest.Servers[0].PID) && testenv.HasExited(manifest.Servers[1].PID) && testenv.HasExited(manifest.Servers[2].PID) && testenv.HasExited(manifest.Workers[0].PID)
	})
}

func TestDevStopsItsChildrenOnSIGHUP(t *testing.T) {
	// A child inherits an ignored signal, as under nohup, but not a handler.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	defer signal.Reset(syscall.SIGHUP)
	dev, manifest := startDev(t, t.TempDir(), 0)
	require.NoError(t, dev.Process.Signal(syscall.SIGHUP))
	require.NoError(t, dev.Wait())
	require.True(t, testenv.HasExited(manifest.Servers[0].PID))
	require.True(t, testenv.HasExited(manifest.Workers[0].PID))
}
