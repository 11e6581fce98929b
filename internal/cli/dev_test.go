package cli

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func runDevWithoutDirectory(t *testing.T, arguments ...string) error {
	command := newDevCommand()
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	command.SetArgs(append(arguments, "--data-dir", "/dev/null/data"))
	return command.ExecuteContext(t.Context())
}

func TestDevRefusesDemoChannelsOnOneServer(t *testing.T) {
	require.ErrorContains(t, runDevWithoutDirectory(t, "--servers", "1"), "--servers is 1")
}

func TestDevRefusesAnUnknownSandboxMode(t *testing.T) {
	require.ErrorContains(t, runDevWithoutDirectory(t, "--ffmpeg-sandbox", "none"), `--ffmpeg-sandbox: sandbox mode is "none"`)
}
