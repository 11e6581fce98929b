package integration

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// The server gets the request on a new connection, and HAProxy does not pass on that its client has left.
func TestWriteAbandonedAtAPausedBalancerUndoesNoBan(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "haproxy")
	const channelCount = 8
	c := startCluster(t, localcluster.Options{})
	b := c.startBalancer()
	callServer := func(method string, index int, body string) response {
		return c.sendRequest(method, fmt.Sprint(c.GetURLs()[0], "/v1/channels/c", index), body, "Authorization", "Bearer "+c.AdminToken)
	}
	require.NoError(t, b.Pause())
	for index := range channelCount {
		var precondition string
		if index%2 == 1 {
			var banned response
			c.waitUntil("the first ban is confirmed", func() bool {
				banned = callServer(http.MethodPut, index, `{"disabled":true}`)
				return banned.status/100 == 2
			})
			precondition = "If-Match: " + banned.header.Get("ETag") + "\r\n"
		}
		conn, err := net.Dial("tcp", strings.TrimPrefix(b.url, "http://"))
		require.NoError(t, err)
		_, err = fmt.Fprintf(conn, "PUT /v1/channels/c%d HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n%sContent-Length: 18\r\n\r\n{\"disabled\":false}", index, c.AdminToken, precondition)
		require.NoError(t, err)
		require.NoError(t, conn.Close())
	}
	for index := range channelCount {
		c.waitUntil("the ban is confirmed", func() bool { return callServer(http.MethodPut, index, `{"disabled":true}`).status/100 == 2 })
	}
	require.NoError(t, b.Resume())
	for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		for index := range channelCount {
			require.NotContains(t, callServer(http.MethodGet, index, "").body, `"disabled":false`, "the abandoned write undid a confirmed ban")
		}
	}
}
