package cli

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/platform/sandbox"
	"github.com/pocket-arena/sparecast/internal/worker"
)

func TestWorkerNeedsOnlyAddressAndToken(t *testing.T) {
	t.Setenv(joinTokenVariable, "token-from-the-environment")
	settings := workerFlags{servers: []string{"http://127.0.0.1:1", "http://[::1]:1", "https://sparecast.example"}}
	options, err := settings.buildOptions()
	require.NoError(t, err)
	require.Equal(t, "token-from-the-environment", options.JoinToken)
	options.Slots, options.NewEncoder = 1, synthetic.NewFromSettings
	_, err = worker.New(options)
	require.NoError(t, err, "the default name is valid")

	settings.joinTokenFile = filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(settings.joinTokenFile, []byte("a-join-token-that-is-in-a-file\n"), 0o600))
	options, err = settings.buildOptions()
	require.NoError(t, err)
	require.Equal(t, "a-join-token-that-is-in-a-file", options.JoinToken)
}

func TestWorkerFlagErrors(t *testing.T) {
	t.Setenv(joinTokenVariable, "")
	_, err := (&workerFlags{}).buildOptions()
	require.ErrorContains(t, err, joinTokenVariable)

	t.Setenv(joinTokenVariable, "token")
	settings := workerFlags{servers: []string{"http://sparecast.example"}}
	_, err = settings.buildOptions()
	require.ErrorContains(t, err, "--allow-plaintext")

	settings.allowPlaintext, settings.caFile = true, os.DevNull
	_, err = settings.buildOptions()
	require.ErrorContains(t, err, os.DevNull)
}

func TestWorkerRefusesATokenFileThatFFmpegCouldRead(t *testing.T) {
	if err := sandbox.CheckKernel(); err != nil {
		t.Skip(err)
	}
	logger, settings := slog.New(slog.DiscardHandler), workerFlags{joinTokenFile: filepath.Join(t.TempDir(), "token")}
	require.NoError(t, os.WriteFile(settings.joinTokenFile, []byte("a-join-token-that-is-in-a-file\n"), 0o600))
	require.NoError(t, settings.checkSandbox(logger))
	settings.ffmpeg.Sandbox.ReadablePaths = []string{filepath.Dir(settings.joinTokenFile)}
	require.ErrorContains(t, settings.checkSandbox(logger), "could read --join-token-file")
	settings.ffmpeg.Sandbox.WritablePaths = []string{filepath.Join(t.TempDir(), "absent.log")}
	require.ErrorContains(t, settings.checkSandbox(logger), "create it first")
	require.ErrorContains(t, adviseOnSandbox(os.ErrPermission), "--ffmpeg-sandbox off")

	settings.servers, settings.ffmpeg.Sandbox.Mode = []string{"http://127.0.0.1:1"}, "disabled"
	_, err := settings.buildOptions()
	require.ErrorContains(t, err, `sandbox mode is "disabled"`)
}
