package cli

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDevRefusesDemoChannelsOnOneServer(t *testing.T) {
	command := newDevCommand()
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	command.SetArgs([]string{"--servers", "1", "--data-dir", "/dev/null/data"})
	require.ErrorContains(t, command.ExecuteContext(t.Context()), "--servers is 1")
}
