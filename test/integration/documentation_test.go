package integration

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/webhook"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

func TestDocumentedExamplesRun(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"curl", "jq", "openssl"} {
		testenv.RequireProgram(t, program)
	}
	c := startCluster(t, localcluster.Options{TLS: true})
	b := c.startBalancer()
	c.uploadSegment(b.url, "lobby", c.createChannel("lobby"), 0)
	c.waitUntil("a channel is live", func() bool { return len(c.listLiveChannels()) == 1 })

	_, backupSection, _ := strings.Cut(c.readFile("../../docs/operations.md"), "## Back up and restore")
	script := `set -eo pipefail; PATH="$0:$PATH"` + "\n"
	for _, example := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(c.readFile("../../docs/integration.md")+backupSection, -1) {
		script += example[1]
	}
	// The first example ends by deleting its channel, and can then run again.
	script += regexp.MustCompile("(?s)```sh\n(call_api\\(\\).*?)```").FindStringSubmatch(c.readFile("../../docs/integration.md"))[1]
	shell := exec.CommandContext(t.Context(), "bash", "-c", script, filepath.Dir(binaryPath))
	shell.Dir = c.directory
	shell.Env = append(shell.Environ(), "SPARECAST_URL="+b.url, "SPARECAST_ADMIN_TOKEN="+c.AdminToken, "CURL_CA_BUNDLE="+c.CAFile, "SPARECAST_CLIENT="+c.ClientFile)
	output, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", output)
	for _, expected := range []string{"live_", `"updated":1`, `"disabled":true`, "\nlobby\n", "/hls/members/t~ey", "0 created"} {
		require.Contains(t, string(output), expected)
	}
	require.Contains(t, c.readFile(filepath.Join(c.directory, "directory.html")), `<img src="https://edge.example/hls/lobby/thumbnail.jpg" alt="lobby" title="Since 2`)
}

func TestDocumentedReceiverTakesTheBytesOfASecretFile(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "python3")
	manual, err := os.ReadFile("../../docs/api.md")
	require.NoError(t, err)
	const secret, body = "secret-of-the-webhook", `{"version": 1}`
	timestamp := strconv.FormatInt(time.Now().Unix(), 10)
	script := "import hmac, sys, time\n" + string(regexp.MustCompile("(?s)```python\n(def is_authentic.*?)```").FindSubmatch(manual)[1]) +
		`headers = dict(zip(["Sparecast-Event-Id", "Sparecast-Timestamp", "Sparecast-Signature"], sys.argv[3:]))
sys.exit([is_authentic(sys.argv[1].encode(), headers, text.encode()) for text in (sys.argv[2], "other")] != [True, False])`
	testenv.RunProgram(t, "python3", "-c", script, secret+"\n", body, "event", timestamp, webhook.ComputeSignature(secret, "event", timestamp, []byte(body)))
}
