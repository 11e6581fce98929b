package ffmpeg

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/sandbox"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// replaceProgram returns an encoder whose installation has turned into a shell script, and a request.
func replaceProgram(t *testing.T, options Options, script string) (*Encoder, encoder.Request) {
	t.Helper()
	directory := t.TempDir()
	options.Program, options.Sandbox.WritablePaths = filepath.Join(directory, "ffmpeg"), []string{filepath.Dir(directory)} // All of the test's directories.
	require.NoError(t, os.WriteFile(options.Program, []byte("#!/bin/sh\n"+script), 0o700))
	require.NoError(t, options.applyDefaults())
	return &Encoder{options: options, scaler: standardScaler}, buildRequest(t, [][]byte{sample}, 0, media.Output{Width: 284, Height: 160, FrameDivisor: 1, Bitrate: 230_000})
}

func TestMachineFaultsAreNotInputErrors(t *testing.T) {
	t.Setenv("SPARECAST_JOIN_TOKEN", "secret")
	for message, script := range map[string]string{
		"missing library": "echo missing library >&2; exit 127",
		"killed":          "kill -9 $$",
		"no PAT":          "exit 0",
		"exceeds":         "exec cat >&3 " + writeOversizedStream(t),
		"token=;":         `echo "token=$SPARECAST_JOIN_TOKEN;" >&2; exit 1`,
	} {
		e, request := replaceProgram(t, Options{KeepsPriority: true}, script)
		_, err := e.encodeOutput(t.Context(), request)
		require.ErrorContains(t, err, message)
		require.NotErrorIs(t, err, encoder.ErrInput)
	}
	e, request := replaceProgram(t, Options{Timeout: 50 * time.Millisecond}, "exec sleep 60")
	_, err := e.encodeOutput(t.Context(), request)
	require.ErrorContains(t, err, "timeout")
	require.NotErrorIs(t, err, encoder.ErrInput)
}

// writeOversizedStream returns the path of a valid stream that is larger than any segment.
func writeOversizedStream(t *testing.T) string {
	t.Helper()
	path, padding := filepath.Join(t.TempDir(), "large.ts"), buildTrailer(0, encoder.Description{})
	require.NoError(t, os.WriteFile(path, slices.Concat(sample, bytes.Repeat(padding, media.MaxSegmentSize/len(padding)+1)), 0o600))
	return path
}

func TestCancellationKillsProcess(t *testing.T) {
	pidPath := filepath.Join(t.TempDir(), "pid")
	e, request := replaceProgram(t, Options{}, "echo $$ >"+pidPath+"; exec sleep 60")
	ctx, cancel := context.WithCancel(t.Context())
	var isCancelled atomic.Bool
	go func() {
		_, err := e.encodeOutput(ctx, request)
		isCancelled.Store(err != nil && strings.Contains(err.Error(), context.Canceled.Error()))
	}()
	var pid int
	testenv.WaitUntil(t, 30*time.Second, "the process runs at the lowest priority", func() bool {
		text, _ := os.ReadFile(pidPath)
		pid, _ = strconv.Atoi(strings.TrimSpace(string(text)))
		return pid != 0 && hasLowestPriority(pid)
	})
	cancel()
	testenv.WaitUntil(t, 30*time.Second, "Encode has returned and the process is gone", func() bool {
		return isCancelled.Load() && syscall.Kill(pid, 0) != nil
	})
}

func TestIdleProcessGroupIsRegisteredUntilItsExit(t *testing.T) {
	for _, keepsPriority := range []bool{false, true} {
		var groupIDs, expected []int
		options := Options{KeepsPriority: keepsPriority, Sandbox: sandbox.Policy{Mode: sandbox.ModeOff}, AddIdleGroup: func(groupID int) func() {
			groupIDs = append(groupIDs, groupID)
			return func() { groupIDs = nil }
		}}
		command := exec.Command("true")
		wait, err := options.startProcess(command)
		require.NoError(t, err)
		groupID, err := syscall.Getpgid(command.Process.Pid) // It has a group until wait returns.
		require.NoError(t, err)
		if !keepsPriority {
			expected = []int{groupID}
		}
		require.Equal(t, expected, groupIDs)
		require.NoError(t, wait())
		require.Empty(t, groupIDs)
	}
}

func TestProgramReachesOnlyTheFilesThatItsArgumentsName(t *testing.T) {
	t.Setenv("DUMMY_SECRET", "secret")
	directory := t.TempDir()
	secretPath, tablePath := filepath.Join(directory, "secret"), filepath.Join(directory, "table.cube")
	require.NoError(t, errors.Join(os.WriteFile(secretPath, []byte("secret"), 0o600), os.WriteFile(tablePath, []byte("table"), 0o600)))
	e, request := replaceProgram(t, Options{KeepsPriority: true, Filter: "lut3d=file=" + tablePath + ":interp=nearest"},
		`echo "found:$DUMMY_SECRET$(cat `+secretPath+` `+tablePath+` 2>/dev/null);" >&2; exit 1`)
	e.options.Sandbox = sandbox.Policy{}
	_, err := e.encodeOutput(t.Context(), request)
	require.ErrorContains(t, err, "found:table;")
}

func TestOnlyHardwareOptionsGrantDevices(t *testing.T) {
	for _, options := range []Options{{}, {Codec: "libopenh264"}, {Filter: "unsharp", OutputArguments: []string{"-tune", "film"}}} {
		require.False(t, options.BuildPolicy().AllowsHardware, "%+v", options)
	}
	for _, options := range []Options{{Codec: "h264_nvenc"}, {InputArguments: []string{"-hwaccel", "vaapi"}}, {Filter: "format=nv12,hwupload"}} {
		require.True(t, options.BuildPolicy().AllowsHardware, "%+v", options)
	}
}
