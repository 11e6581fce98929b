package audit

import (
	"context"
	"fmt"
	"net/http"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// nativeEncoding identifies Chromium's native player (docs/players.md).
const nativeEncoding = "gzip, identity;q=1, *;q=0"

var nativeHeaders = map[string]string{"Accept-Encoding": nativeEncoding}

// pollAsNativePlayer requests that player's three kinds of media playlist, of every rendition in turn.
func (c *channelClients) pollAsNativePlayer(ctx context.Context, server int) {
	files := []string{"aligned", "start", "aligned", "filled"}
	for count := server; sleep(ctx, 700*time.Millisecond); count++ {
		file, level := files[count%len(files)], count%len(renditions)
		url := fmt.Sprintf("/hls/%s/%s/%s.m3u8", c.history.Name, renditions[level], file)
		e, result := c.sendTo(c.http2Client, server, request{url: url, headers: nativeHeaders, timeout: time.Minute})
		read := nativeRead{playlistRead{exchange: e, Level: level}, file != "aligned"}
		if e.Status == http.StatusOK {
			var err error
			if read.Playlist, err = parsePlaylist(string(result.body), true); err != nil {
				read.Error = err.Error()
			}
		}
		c.mutex.Lock()
		c.history.NativeReads = append(c.history.NativeReads, read)
		c.mutex.Unlock()
	}
}

func TestAPINativePlayer(t *testing.T) {
	const savedCount = 6
	c := startCluster(t)
	key := c.createChannel(t, "a")
	for index := range savedCount {
		require.Equal(t, http.StatusCreated, c.putSegment(0, key, fmt.Sprint("a/b/", index), fmt.Sprint(index)).status)
	}
	getFile := func(file string, headers map[string]string) response {
		result := c.sendTo(1, request{url: "/hls/a/" + file, headers: headers})
		assert.Contains(t, result.header.Values("Vary"), "Accept-Encoding", file)
		return result
	}
	countEntries := func(result response) int { return strings.Count(string(result.body), "#EXTINF") }
	for _, name := range renditions { // Without workers, the entries are listed at their deadlines.
		waitUntil(t, 2*listingLimit, name+" lists every segment", func() bool { return countEntries(getFile(name+"/index.m3u8", nil)) == savedCount })
	}

	master := string(getFile("master.m3u8", nativeHeaders).body)
	assert.Regexp(t, `BANDWIDTH=1,.*\n160p30/b\d+-start.m3u8\n`, master)
	assert.NotContains(t, master, "filled.m3u8")
	for _, name := range renditions {
		assert.Regexp(t, name+`/b\d+-aligned.m3u8`, master)
		assert.Equal(t, savedCount, countEntries(getFile(name+"/aligned.m3u8", nativeHeaders)), name)
		assert.Equal(t, savedCount-1, countEntries(getFile(name+"/start.m3u8", nativeHeaders)), name)
	}

	first := getFile("source/filled.m3u8", nativeHeaders)
	assert.Equal(t, savedCount-1, countEntries(first))
	assert.Contains(t, first.header.Get("Cache-Control"), "private")
	reload := getFile("source/filled.m3u8", map[string]string{"Accept-Encoding": nativeEncoding, "If-None-Match": first.header.Get("ETag")})
	assert.Equal(t, []any{307, "aligned.m3u8"}, []any{reload.status, path.Base(reload.header.Get("Location"))})

	for _, encoding := range []string{"gzip", "identity", "gzip, deflate, br, zstd", "identity;q=1, *;q=0"} {
		headers := map[string]string{"Accept-Encoding": encoding, "If-None-Match": first.header.Get("ETag")}
		assert.Equal(t, savedCount, countEntries(getFile("source/filled.m3u8", headers)), encoding)
		assert.Regexp(t, `source/b\d+-filled.m3u8`, string(getFile("master.m3u8", headers).body), encoding)
	}
	assert.Equal(t, savedCount, countEntries(getFile("source/index.m3u8", nativeHeaders)))

	// HLS forbids an answer without the requested entry from a playlist that offers blocking reloads.
	if strings.Contains(string(getFile("source/aligned.m3u8", nil).body), "CAN-BLOCK-RELOAD=YES") {
		assertError(t, 503, c.sendTo(1, request{url: fmt.Sprint("/hls/a/source/aligned.m3u8?_HLS_msn=", savedCount)}), "blocking reload")
	}

	require.Equal(t, http.StatusNoContent, c.sendTo(0, request{method: http.MethodDelete, url: "/v1/ingest/a/b", token: key}).status)
	ended := getFile("720p60/aligned.m3u8", nativeHeaders)
	assert.Equal(t, savedCount, countEntries(ended))
	assert.Contains(t, string(ended.body), "#EXT-X-ENDLIST")
}
