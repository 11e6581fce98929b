package integration

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// The server gets the request on a new connection, and HAProxy does not pass on that its client has left.
func TestWriteAbandonedAtAPausedBalancerUndoesNoBan(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "haproxy")
	knownbug.ExpectFailure(t, "the abandoned write undid a confirmed ban", func(t *testing.T) {
		const channelCount = 8
		c := startCluster(t, localcluster.Options{})
		b := c.startBalancer()
		callServer := func(method string, index int, body string) response {
			return c.sendRequest(method, fmt.Sprint(c.GetURLs()[0], "/v1/channels/c", index), body, "Authorization", "Bearer "+c.AdminToken)
		}
		require.NoError(t, b.Pause())
		for index := range channelCount {
			conn, err := net.Dial("tcp", strings.TrimPrefix(b.url, "http://"))
			require.NoError(t, err)
			_, err = fmt.Fprintf(conn, "PUT /v1/channels/c%d HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: 18\r\n\r\n{\"disabled\":false}", index, c.AdminToken)
			require.NoError(t, err)
			require.NoError(t, conn.Close())
		}
		time.Sleep(time.Second) // The documented time after which a client may send later writes.
		for index := range channelCount {
			c.waitUntil("the ban is confirmed", func() bool { return callServer(http.MethodPut, index, `{"disabled":true}`).status/100 == 2 })
		}
		require.NoError(t, b.Resume())
		for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			for index := range channelCount {
				require.NotContains(t, callServer(http.MethodGet, index, "").body, `"disabled":false`, "the abandoned write undid a confirmed ban")
			}
		}
	})
}

// Each command times out at the paused balancer, and is then confirmed by a server.
func TestCommandAbandonedAtAPausedBalancerUndoesNoBan(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	b := c.startBalancer()
	commandsByChannel := map[string]string{}
	for index := range 8 {
		name := fmt.Sprint("c", index)
		c.createChannel(name)
		commandsByChannel[name] = []string{"enable", "delete"}[index%2]
	}
	callServer := func(method, name, body string) response {
		return c.sendRequest(method, c.GetURLs()[0]+"/v1/channels/"+name, body, "Authorization", "Bearer "+c.AdminToken)
	}
	require.NoError(t, b.Pause())
	var commands []*localcluster.Process
	for name, command := range commandsByChannel {
		commands = append(commands, c.startProcess(command, binaryPath, "channel", command, name, "--client", c.ClientFile, "--server", b.url, "--server", c.GetURLs()[0]))
	}
	c.waitUntil("the commands have ended", func() bool { return !slices.ContainsFunc(commands, (*localcluster.Process).IsRunning) })
	for name := range commandsByChannel {
		c.waitUntil("the ban is confirmed", func() bool { return callServer(http.MethodPut, name, `{"disabled":true}`).status/100 == 2 })
	}
	require.NoError(t, b.Resume())
	c.waitUntil("HAProxy forwards requests", func() bool { return c.fetchURL(b.url+"/readyz").status == http.StatusOK })
	time.Sleep(time.Second) // For the commits of the forwarded writes.
	for name, command := range commandsByChannel {
		var answer response
		c.waitUntil("the server answers", func() bool {
			answer = callServer(http.MethodGet, name, "")
			return answer.status == http.StatusOK || answer.status == http.StatusNotFound
		})
		assert.Contains(t, answer.body, `"disabled":true`, "the abandoned command %q undid a confirmed ban", command)
	}
}

// A route that acted first would not notice that its client has left.
func TestWritesWithoutParametersWaitForTheirBody(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	for _, route := range []string{
		"DELETE /v1/channels/a", "POST /v1/channels/a/rotate-key", "DELETE /v1/tokens/a", "POST /v1/servers/a/drain",
		"DELETE /v1/servers/a/drain", "DELETE /v1/servers/a", "POST /v1/metadata/recover?accept_data_loss=true",
	} {
		conn, err := net.Dial("tcp", strings.TrimPrefix(c.GetURLs()[0], "http://"))
		require.NoError(t, err)
		_, err = fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n", route, c.AdminToken)
		require.NoError(t, err)
		statusLine, err := bufio.NewReader(conn).ReadString('\n')
		require.NoError(t, errors.Join(err, conn.Close()))
		assert.Equal(t, "HTTP/1.1 100 Continue\r\n", statusLine, route)
	}
}
