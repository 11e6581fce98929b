package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/admin/admintest"
	"github.com/pocket-arena/sparecast/internal/operations/outcomes"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// executeLine runs a command line whose arguments hold no spaces, and returns its standard output.
func executeLine(t *testing.T, line string) (string, error) {
	var output bytes.Buffer
	root := NewRootCommand()
	root.SetArgs(strings.Fields(line))
	root.SetOut(&output)
	root.SetErr(io.Discard)
	err := root.ExecuteContext(t.Context())
	return output.String(), err
}

func requireSuccess(t *testing.T, line string) string {
	t.Helper()
	output, err := executeLine(t, line)
	require.NoError(t, err, line)
	return output
}

func requireFailure(t *testing.T, line, expectedMessage string) {
	t.Helper()
	_, err := executeLine(t, line)
	require.ErrorContains(t, err, expectedMessage, line)
}

func selectNewCluster(t *testing.T) *admintest.Server {
	server := admintest.Start(t)
	t.Setenv("SPARECAST_SERVER", server.URL)
	t.Setenv("SPARECAST_ADMIN_TOKEN", admintest.Token)
	return server
}

func TestChannelCommands(t *testing.T) {
	selectNewCluster(t)
	require.Regexp(t, `Stream key +live_`, requireSuccess(t, "channel create news --viewers 5 --priority 2"))
	requireFailure(t, "channel create news", "exists")
	require.Regexp(t, `Protected +true`, requireSuccess(t, "channel update news --protected"))
	require.Regexp(t, `Protected +true`, requireSuccess(t, "channel update news --priority 2"))
	require.Regexp(t, `Protected +false`, requireSuccess(t, "channel update news --protected=false"))
	requireFailure(t, "channel disable nwes", "does not exist")
	requireFailure(t, "channel ban news", "unknown command")
	requireSuccess(t, "channel update news --viewers 0")
	requireSuccess(t, "channel disable news")
	require.Regexp(t, `\nnews +disabled +0 +2 +false\n$`, requireSuccess(t, "channel list"))
	require.NotContains(t, requireSuccess(t, "channel get news --json"), "stream_key")
	requireSuccess(t, "channel delete news")
	require.JSONEq(t, `{"channels": [], "total": 0}`, requireSuccess(t, "channel list --json"))
}

func TestTokenAndPoolCommands(t *testing.T) {
	server := selectNewCluster(t)
	secret := strings.TrimSpace(requireSuccess(t, "token create --pool ci --description \x1b[2J"))
	requireSuccess(t, "pool disable ci")
	_, err := server.Registry.AuthenticateWorker(t.Context(), secret)
	require.ErrorIs(t, err, registry.ErrPoolDisabled)
	requireSuccess(t, "token revoke "+registry.ComputeTokenID(secret))
	require.Regexp(t, `join +ci +revoked .*"\\x1b\[2J"`, requireSuccess(t, "token list"))
}

func TestEmptyExpiryCreatesNoPermanentToken(t *testing.T) {
	selectNewCluster(t)
	requireFailure(t, "token create --admin --expires-in=", "--expires-in is empty")
}

func TestBackupRestoresIntoANewCluster(t *testing.T) {
	t.Chdir(t.TempDir())
	selectNewCluster(t)
	var created admin.Channel
	require.NoError(t, json.Unmarshal([]byte(requireSuccess(t, "channel create news --json")), &created))
	requireSuccess(t, "backup backup.json")
	requireFailure(t, "backup backup.json", "exists")

	// Both clusters have the same token, and only its creation time in seconds tells them apart.
	createdAt := time.Now()
	testenv.WaitUntil(t, 5*time.Second, "the next second has begun", func() bool { return time.Now().Unix() > createdAt.Unix() })
	restored := selectNewCluster(t)
	require.Contains(t, requireSuccess(t, "restore backup.json"), "1 created")
	found, err := restored.Registry.FindChannelByKey(t.Context(), created.StreamKey)
	require.NoError(t, err)
	require.NotEqual(t, created.ID, found.ID.String())
}

func TestRestoreListsDeletedChannelsFirst(t *testing.T) {
	t.Chdir(t.TempDir())
	selectNewCluster(t)
	for _, line := range []string{"channel create ch-100", "channel create ch-2", "backup backup.json", "restore backup.json"} {
		requireSuccess(t, line)
	}
	require.Regexp(t, `\nch-2 .*\nch-100 `, requireSuccess(t, "channel list"))
	for _, step := range []struct{ deleted, expected string }{{"ch-2", "ch-2\n"}, {"ch-100", "ch-100\nch-2\n"}} {
		requireSuccess(t, "channel delete "+step.deleted)
		var listed bytes.Buffer
		root := NewRootCommand()
		root.SetArgs([]string{"restore", "backup.json"})
		root.SetErr(&listed)
		require.ErrorContains(t, root.ExecuteContext(t.Context()), "--revive")
		require.Equal(t, step.expected, listed.String())
		requireFailure(t, "channel get "+step.deleted, "does not exist")
	}
	require.Contains(t, requireSuccess(t, "restore backup.json --revive"), "2 created")
}

func TestChannelHistory(t *testing.T) {
	selectNewCluster(t).Runs = []outcomes.Run{
		{Entry: outcomes.Entry{Sequence: 9, Rendition: 3, Gap: timeline.GapShed, Fallback: 2}, Count: 5},
		{Entry: outcomes.Entry{Sequence: 1, Rendition: timeline.SourceIndex}, Count: 13, FirstAge: time.Minute},
	}
	requireSuccess(t, "channel create news")
	require.Regexp(t, `Z +1 +13 +source +published\n.*Z +9 +5 +720p60 +gap \(shed; plays 480p30\)\n\n.*Z, source: No record of the segments before no. 1: .*\n$`,
		requireSuccess(t, "channel history news"))
}

func TestConnectionSettings(t *testing.T) {
	directory := t.TempDir()
	clientFile := filepath.Join(directory, "client.yaml")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "token"), []byte(admintest.Token+"\n"), 0o600))
	require.NoError(t, os.WriteFile(clientFile, []byte("admin_token_file: token\nservers: ["+admintest.Start(t).URL+"]"), 0o600))
	requireFailure(t, "pool list", "--client")
	requireSuccess(t, "pool list --client "+clientFile)
	t.Setenv("SPARECAST_ADMIN_TOKEN", "wrong")
	requireFailure(t, "pool list --client "+clientFile, "status 401")
	requireSuccess(t, "pool list --client "+clientFile+" --admin-token-file "+filepath.Join(directory, "token"))

	_, err := newTransport([]string{"http://server.invalid"}, "", false)
	require.ErrorContains(t, err, "--allow-plaintext")
}

// An HTTP client that follows status 301 sends GET instead, whose 200 would pass for a deletion.
func TestRedirectIsNotTakenForSuccess(t *testing.T) {
	server := selectNewCluster(t)
	requireSuccess(t, "channel create news")
	redirector := httptest.NewServer(http.RedirectHandler(server.URL+"/v1/channels/news", http.StatusMovedPermanently))
	defer redirector.Close()
	requireFailure(t, "channel delete news --server "+redirector.URL, "redirects to \""+server.URL)
}
