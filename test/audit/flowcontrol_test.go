package audit

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// An HTTP/2 client that reads its socket but grants no flow-control credit loses its streams.
func TestLimitsClientThatWithholdsCredit(t *testing.T) {
	c := startCluster(t)
	key, listen := c.createChannel(t, "a"), c.servers[0].Config.Listen
	require.Equal(t, http.StatusCreated, c.putSegment(0, key, "a/b/0", "x").status)
	paths := []string{
		"/hls/a/master.m3u8", "/hls/a/source/index.m3u8", "/hls/a/160p30/filled.m3u8?_HLS_msn=0", "/hls/unknown/master.m3u8",
		"/hls/a/segments/" + c.getSourcePlaylist(t, 0).Entries[0].Segment, "/healthz",
	}
	var reads sync.WaitGroup
	for name, connection := range map[string]net.Conn{
		"http":   tls.Client(c.dial(t, listen.HTTP, false, ""), &tls.Config{RootCAs: c.TLSConfig.RootCAs, ServerName: "127.0.0.1", NextProtos: []string{"h2"}}),
		"viewer": c.dial(t, listen.Viewer, false, ""),
	} {
		require.NoError(t, connection.SetDeadline(time.Now().Add(90*time.Second)))
		framer, openStreams := requestWithoutCredit(t, connection, paths)
		reads.Go(func() {
			responseCount := 0
			for len(openStreams) > 0 {
				frame, err := framer.ReadFrame()
				if !assert.NoError(t, err, "listen.%s: still open: %v", name, openStreams) {
					return
				}
				switch frame := frame.(type) {
				case *http2.HeadersFrame:
					responseCount++
				case *http2.RSTStreamFrame:
					delete(openStreams, frame.StreamID)
				}
			}
			assert.Equal(t, len(paths), responseCount, "listen.%s: responses that began", name)
		})
	}
	reads.Wait()
}

// requestWithoutCredit returns the paths by stream ID.
func requestWithoutCredit(t *testing.T, connection net.Conn, paths []string) (*http2.Framer, map[uint32]string) {
	_, err := io.WriteString(connection, http2.ClientPreface)
	require.NoError(t, err)
	framer, streams := http2.NewFramer(connection, connection), map[uint32]string{}
	require.NoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0}))
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for index, path := range paths {
		block.Reset()
		for name, value := range map[string]string{":method": "GET", ":scheme": "https", ":authority": "test", ":path": path} {
			require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: name, Value: value}))
		}
		streamID := uint32(2*index + 1)
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true}))
		streams[streamID] = path
	}
	return framer, streams
}
