package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

func TestReplayPrintsEventsUpToATruncation(t *testing.T) {
	var file, output bytes.Buffer
	writer := history.NewWriter(&file)
	writer.Record(history.BroadcastEnd{Channel: "finals", Broadcast: "first", Time: 5})
	writer.Record(history.PlaylistResponse{Body: []byte("#EXTM3U\n")})
	writer.Record(history.ViewerStall{Channel: "truncated"})
	require.NoError(t, writer.Flush())
	path := filepath.Join(t.TempDir(), "part-0.history")
	require.NoError(t, os.WriteFile(path, file.Bytes()[:file.Len()-1], 0o600))

	command := NewRootCommand()
	command.SetOut(&output)
	command.SetArgs([]string{"bench", "replay", path})
	require.ErrorContains(t, command.Execute(), "history event 2")
	lines := strings.Split(strings.TrimSpace(output.String()), "\n")
	require.Len(t, lines, 2)
	require.JSONEq(t, `{"Kind": "BroadcastEnd", "Event": {"Channel": "finals", "Broadcast": "first", "Time": 5}}`, lines[0])
	require.Contains(t, lines[1], `"Body":"#EXTM3U\n"`)
}
