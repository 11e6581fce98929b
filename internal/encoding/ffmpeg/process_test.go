package ffmpeg

import (
	"bytes"
	"context"
	"os"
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
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// replaceProgram returns an encoder whose installation has turned into a shell script, and a request.
func replaceProgram(t *testing.T, options Options, script string) (*Encoder, encoder.Request) {
	t.Helper()
	options.Program = filepath.Join(t.TempDir(), "ffmpeg")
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
