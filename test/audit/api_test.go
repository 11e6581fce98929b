package audit

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const opaqueQuery = "?duration=4&source=1080p60"

func (c *testCluster) createChannel(t *testing.T, name string) (streamKey string) {
	result := c.sendAdmin(0, http.MethodPut, "/v1/channels/"+name, `{"viewers": 120}`)
	require.Equal(t, http.StatusCreated, result.status, "%s", result.body)
	return decodeJSON[map[string]any](result)["stream_key"].(string)
}

// putSegment uploads opaque bytes to a path under /v1/ingest/.
func (c *testCluster) putSegment(server int, streamKey, path, payload string) response {
	return c.sendTo(server, request{method: http.MethodPut, url: "/v1/ingest/" + path + opaqueQuery, token: streamKey, body: []byte(payload), headers: opaqueHeaders})
}

// getSourcePlaylist reads the playlist of the channel "a".
func (c *testCluster) getSourcePlaylist(t *testing.T, server int) *playlist {
	return c.fetchPlaylist(t, server, "source/index.m3u8", false)
}

// assertError checks the status and the documented form of an error.
func assertError(t *testing.T, expectedStatus int, result response, description string) {
	t.Helper()
	if assert.Equal(t, expectedStatus, result.status, "%s: %s %v", description, result.body, result.err) {
		assert.NotEmpty(t, decodeJSON[struct{ Error string }](result).Error, "%s: %s", description, result.body)
		assert.Equal(t, "no-store", result.header.Get("Cache-Control"), description)
	}
}

func TestAPIRefusesBadRequests(t *testing.T) {
	c := startCluster(t)
	key, otherKey, token := c.createChannel(t, "a"), c.createChannel(t, "other"), c.AdminToken
	require.Equal(t, http.StatusCreated, c.putSegment(1, key, "a/b/0", "first").status)
	next := "/v1/ingest/a/b/1"
	for index, test := range []struct {
		method, path, token, body string
		expectedStatus            int
	}{
		{"GET", "/v1/nothing", token, "", 404},
		{"GET", "/nothing", "", "", 404},
		{"GET", "/dashboard/nothing.js", "", "", 404},
		{"GET", "/watch/assets/nothing.js", "", "", 404},
		{"POST", "/v1/status", token, "", 405},
		{"POST", "/hls/a/master.m3u8", "", "", 405},
		{"GET", next, key, "", 405},
		{"GET", "/v1/channels/unknown", token, "", 404},
		{"DELETE", "/v1/channels/unknown", token, "", 404},
		{"POST", "/v1/channels/unknown/rotate-key", token, "", 404},
		{"PUT", "/v1/channels/" + strings.Repeat("n", 65), token, "{}", 400},
		{"PUT", "/v1/channels/-a", token, "{}", 400},
		{"PUT", "/v1/channels/.a", token, "{}", 400},
		{"PUT", "/v1/channels/a%2Fb", token, "{}", 400},
		{"PUT", "/v1/channels/a%0Ab", token, "{}", 400},
		{"PUT", "/v1/channels/%C3%A4", token, "{}", 400},
		{"PUT", "/v1/channels/a", token, `{"viewer": 1}`, 400},
		{"PUT", "/v1/channels/a", token, `{"viewers": 1`, 400},
		{"PUT", "/v1/channels/a", token, `{"viewers": 1} {"disabled": true}`, 400},
		{"PUT", "/v1/channels/a", token, `{"viewers": -1}`, 400},
		{"PUT", "/v1/channels/a", token, `{"viewers": 1000000001}`, 400},
		{"PUT", "/v1/channels/a", token, `{"priority": 1000001}`, 400},
		{"PUT", "/v1/channels/a", token, `{"stream_key": "1234567"}`, 400},
		{"PUT", "/v1/channels/a", token, `{"stream_key": "has a space"}`, 400},
		{"PUT", "/v1/channels/a", token, `{"stream_key": "` + otherKey + `"}`, 409},
		{"PUT", "/v1/channels/a", token, strings.Repeat(" ", 16<<10) + "{}", 413},
		{"PUT", "/v1/viewers", token, `{"viewers": {"a": 5, "other": -1}}`, 400},
		{"GET", "/v1/channels?limit=25001", token, "", 400},
		{"GET", "/v1/channels?sort=size", token, "", 400},
		{"GET", "/v1/channels?live=maybe", token, "", 400},
		{"POST", "/v1/tokens", token, `{"role": "root"}`, 400},
		{"POST", "/v1/tokens", token, `{"role": "admin", "expires_in": "-1h"}`, 400},
		{"DELETE", "/v1/tokens/unknown", token, "", 404},
		{"POST", "/v1/restore", token, `{"version": 99}`, 400},
		{"DELETE", "/v1/servers/server-2", token, "", 409},
		{"POST", "/v1/servers/unknown/drain", token, "", 404},
		{"PUT", next + opaqueQuery, "", "x", 401},
		{"PUT", next + opaqueQuery, otherKey, "x", 401},
		{"PUT", next + opaqueQuery, token, "x", 401},
		{"POST", "/v1/ingest/a", otherKey, "x", 401},
		{"DELETE", "/v1/ingest/a/b", otherKey, "", 401},
		{"PUT", "/v1/ingest/unknown/b/0" + opaqueQuery, key, "x", 404},
		{"PUT", "/v1/ingest/a/-b/0" + opaqueQuery, key, "x", 400},
		{"PUT", "/v1/ingest/a/b/-1" + opaqueQuery, key, "x", 400},
		{"PUT", "/v1/ingest/a/b/99999999999999999999" + opaqueQuery, key, "x", 400},
		{"PUT", "/v1/ingest/a/b/0" + opaqueQuery, key, "other bytes", 409},
		{"PUT", "/v1/ingest/a/b/2" + opaqueQuery, key, "x", 409},
		{"PUT", "/v1/ingest/a/new/1" + opaqueQuery, key, "x", 409},
		{"PUT", next + opaqueQuery, key, "", 400},
		{"PUT", next, key, "x", 400},
		{"PUT", next + "?duration=NaN&source=1080p60", key, "x", 400},
		{"PUT", next + "?duration=0&source=1080p60", key, "x", 400},
		{"PUT", next + "?duration=5&source=1080p60", key, "x", 400},
		{"PUT", next + "?duration=4&source=99999p60", key, "x", 400},
		{"PUT", next + opaqueQuery, key, strings.Repeat("x", 32<<20+1), 413},
		{"GET", "/hls/a/1080p/index.m3u8", "", "", 404},
		{"GET", "/hls/a/source/other.m3u8", "", "", 404},
		{"GET", "/hls/a/source/index.m3u8?_HLS_msn=x", "", "", 400},
		{"GET", "/hls/a/source/index.m3u8?_HLS_msn=1000", "", "", 400},
		{"GET", "/hls/a/segments/nothing.ts", "", "", 404},
		{"GET", "/hls/other/segments/" + c.getSourcePlaylist(t, 0).Entries[0].Segment, "", "", 404},
	} {
		r := request{method: test.method, url: test.path, token: test.token, body: []byte(test.body)}
		if strings.HasPrefix(test.path, "/v1/ingest/") {
			r.headers = opaqueHeaders
		}
		assertError(t, test.expectedStatus, c.sendTo(index%3, r), fmt.Sprintf("%s %s %.40s", test.method, test.path, test.body))
	}
	assertError(t, 400, c.sendTo(0, request{method: "PUT", url: next, token: key, body: []byte("not MPEG-TS")}), "malformed MPEG-TS")
	assertError(t, 400, c.sendTo(0, request{method: "POST", url: "/v1/ingest/a", token: key, body: bytes.Repeat([]byte("x"), 4096)}), "malformed stream")
	assertError(t, 415, c.sendTo(0, request{method: "PUT", url: next, token: key, body: []byte("x"), headers: map[string]string{"Content-Type": "video/mp4"}}), "content type")

	// None of these requests changed anything.
	assert.Len(t, c.getSourcePlaylist(t, 2).Entries, 1)
	assert.Equal(t, 120, decodeJSON[struct{ Viewers int }](c.sendAdmin(2, "GET", "/v1/channels/a", "")).Viewers)
	assert.JSONEq(t, `{"sequence": 1}`, string(c.putSegment(2, key, "a/b/1.ts", "second").body))
}

func TestAPIPlayback(t *testing.T) {
	c := startCluster(t)
	key := c.createChannel(t, "a")
	offline := c.sendTo(1, request{url: "/hls/a/master.m3u8"})
	assert.Equal(t, []any{404, "max-age=1", "*"}, []any{offline.status, offline.header.Get("Cache-Control"), offline.header.Get("Access-Control-Allow-Origin")})

	require.Equal(t, http.StatusCreated, c.putSegment(1, key, "a/b/0", "0123456789").status)
	for path, expected := range map[string]string{"master.m3u8": `source/b\d+-filled\.m3u8`, "master-gaps.m3u8": `source/b\d+-index\.m3u8`, "source/filled.m3u8": "#EXTINF:4"} {
		result := c.sendTo(2, request{url: "/hls/a/" + path})
		assert.Regexp(t, expected, string(result.body))
		assert.Equal(t, []string{"max-age=1", "*"}, []string{result.header.Get("Cache-Control"), result.header.Get("Access-Control-Allow-Origin")}, path)
	}
	segment := "/hls/a/segments/" + c.getSourcePlaylist(t, 0).Entries[0].Segment
	header := c.sendTo(0, request{method: http.MethodHead, url: segment}).header
	assert.Equal(t, []string{"public, max-age=300, immutable", "*", "10"}, []string{header.Get("Cache-Control"), header.Get("Access-Control-Allow-Origin"), header.Get("Content-Length")})
	for server := range c.servers {
		getSegment := func(name, value string) response {
			return c.sendTo(server, request{url: segment, headers: map[string]string{name: value}})
		}
		assert.Equal(t, http.StatusNotModified, getSegment("If-None-Match", header.Get("ETag")).status)
		part := getSegment("Range", "bytes=2-4")
		assert.Equal(t, []any{206, "234"}, []any{part.status, string(part.body)})
		assertError(t, http.StatusRequestedRangeNotSatisfiable, getSegment("Range", "bytes=20-"), "range")
		assertError(t, http.StatusPreconditionFailed, getSegment("If-Match", `"other"`), "precondition")
	}
	assert.Equal(t, http.StatusNoContent, c.sendTo(0, request{method: http.MethodOptions, url: segment}).status)

	// A blocking reload that nothing satisfies ends within the 15 s that an edge is told to allow.
	assertError(t, 503, c.sendTo(0, request{url: "/hls/a/source/index.m3u8?_HLS_msn=1"}), "blocking reload")

	require.Equal(t, http.StatusNoContent, c.sendTo(0, request{method: http.MethodDelete, url: "/v1/ingest/a/b", token: key}).status)
	assert.Equal(t, http.StatusNoContent, c.sendTo(1, request{method: http.MethodDelete, url: "/v1/ingest/a/b", token: key}).status, "repeated end")
	assert.True(t, c.getSourcePlaylist(t, 1).IsEnded)
	assertError(t, 410, c.putSegment(2, key, "a/b/1", "late"), "ended broadcast")

	require.Equal(t, http.StatusNoContent, c.sendAdmin(0, http.MethodDelete, "/v1/channels/a", "").status)
	time.Sleep(banLimit)
	for server := range c.servers {
		assertError(t, 410, c.sendTo(server, request{url: segment}), "segment of a deleted channel")
		assertError(t, 410, c.sendTo(server, request{url: "/hls/a/master.m3u8"}), "playlist of a deleted channel")
		assertError(t, 410, c.putSegment(server, key, "a/c/0", "x"), "upload to a deleted channel")
	}
	assertError(t, 428, c.sendAdmin(0, http.MethodPut, "/v1/channels/a", ""), "unconditional creation of a deleted channel")
	require.Equal(t, http.StatusCreated, c.sendConditionally(0, http.MethodPut, "a", "", `{"stream_key": "second-key"}`).status)
	require.Equal(t, http.StatusCreated, c.putSegment(1, "second-key", "a/b/0", "0123456789").status)
	assert.NotContains(t, segment, c.getSourcePlaylist(t, 2).Entries[0].Segment, "a recreated channel reuses no URI")
	assert.Contains(t, []int{404, 410}, c.sendTo(1, request{url: segment}).status, "segment of the deleted predecessor")
}

func TestAPINewCredentialsWorkEverywhereAtOnce(t *testing.T) {
	c := startCluster(t)
	for round := range 60 {
		name := fmt.Sprint("c", round)
		require.Equal(t, http.StatusCreated, c.putSegment(1+round%2, c.createChannel(t, name), name+"/b/0", "x").status)
		key := rand.Text()
		require.Equal(t, http.StatusOK, c.sendConditionally(round%3, http.MethodPut, name, "", `{"stream_key": "`+key+`"}`).status)
		require.Equal(t, http.StatusCreated, c.putSegment((round+1)%3, key, name+"/b/1", "y").status)
		token, _ := c.createToken(t, `{"role": "admin"}`)
		require.Equal(t, http.StatusOK, c.sendTo(1+round%2, request{url: "/v1/pools", token: token}).status)
	}
}

// A delayed request must not revive a broadcast, however many have followed it.
func TestAPIReplacedBroadcastStaysReplaced(t *testing.T) {
	c := startCluster(t)
	key := c.createChannel(t, "a")
	for count := range 40 {
		waitUntil(t, 10*time.Second, "the rate limit admits a broadcast", func() bool {
			url := fmt.Sprintf("/v1/ingest/a/b%d/0%s&takeover=true", count, opaqueQuery)
			return c.sendTo(count%3, request{method: http.MethodPut, url: url, token: key, body: []byte("x"), headers: opaqueHeaders}).status == http.StatusCreated
		})
	}
	var result response
	waitUntil(t, 10*time.Second, "a final answer", func() bool {
		result = c.putSegment(0, key, "a/b0/0", "x")
		return !isRetryable(result.status)
	})
	assertError(t, http.StatusGone, result, "first of 40 broadcasts")
}

// The start of a broadcast that waited in a paused server must not replace a later broadcast.
func TestAPIAbandonedBroadcastReplacesNothing(t *testing.T) {
	// Requests in quick succession meet the pause at different steps, from waiting in the socket to the commit.
	const countBeforePause, countAfterPause = 16, 4
	c := startCluster(t)
	var keys []string
	var connections []net.Conn
	for index := range countBeforePause + countAfterPause {
		keys = append(keys, c.createChannel(t, fmt.Sprint("c", index)))
		connections = append(connections, c.dial(t, c.servers[2].Config.Listen.HTTP, true, "GET /healthz HTTP/1.1\r\nHost: test\r\n\r\n"))
		require.Equal(t, http.StatusOK, readResponse(connections[index]).status)
	}
	for index, connection := range connections {
		if index == countBeforePause {
			require.NoError(t, c.servers[2].Pause())
		}
		_, err := io.WriteString(connection, formatHeader(fmt.Sprintf("PUT /v1/ingest/c%d/old/0%s", index, opaqueQuery), keys[index], 1)+"x")
		require.NoError(t, err)
	}
	time.Sleep(4 * time.Second)
	for index, key := range keys {
		waitUntil(t, 10*time.Second, "the later broadcast starts", func() bool {
			return isSuccess(c.putSegment(0, key, fmt.Sprintf("c%d/new/0", index), "y").status)
		})
	}
	require.NoError(t, c.servers[2].Resume())
	for index, connection := range connections {
		status := readResponse(connection).status
		if index >= countBeforePause {
			assert.Contains(t, []int{410, 503}, status)
		}
		assert.Equal(t, http.StatusCreated, c.putSegment(0, keys[index], fmt.Sprintf("c%d/new/1", index), "z").status, "channel %d", index)
	}
}

// Without a quorum every answer is a clear error or right, and the cluster recovers by itself.
func TestAPIWithoutQuorum(t *testing.T) {
	c := startCluster(t)
	key := c.createChannel(t, "a")
	require.Equal(t, http.StatusCreated, c.putSegment(0, key, "a/b/0", "x").status)
	c.servers[1].Kill()
	c.servers[2].Kill()
	waitUntil(t, 10*time.Second, "server-1 is not ready", func() bool { return !c.servers[0].IsReady(t.Context()) })
	assertError(t, 503, c.sendTo(0, request{url: "/readyz"}), "readiness")
	assertError(t, 503, c.putSegment(0, key, "a/b/1", "y"), "upload")
	assertError(t, 503, c.putSegment(0, key, "unknown/b/0", "y"), "upload to a channel that may exist")
	assertError(t, 503, c.sendTo(0, request{url: "/hls/a/source/index.m3u8"}), "playlist")
	assertError(t, 503, c.sendAdmin(0, http.MethodPut, "/v1/channels/b", "{}"), "new channel")
	assert.Equal(t, http.StatusOK, c.sendTo(0, request{url: "/healthz"}).status)
	assert.Contains(t, string(c.sendAdmin(0, http.MethodGet, "/v1/status", "").body), `"has_quorum":false`)
	require.NoError(t, c.servers[1].Start())
	require.NoError(t, c.servers[2].Start())
	waitUntil(t, 30*time.Second, "an upload succeeds", func() bool { return isSuccess(c.putSegment(0, key, "a/b/1", "y").status) })
	assert.Equal(t, 2, c.getSourcePlaylist(t, 0).getNextSequence())
}
