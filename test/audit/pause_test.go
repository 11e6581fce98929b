package audit

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The publisher gives up after 1 s, and the server resumes too soon to have missed its quorum.
func TestAPIBroadcastAbandonedInAShortPauseReplacesNothing(t *testing.T) {
	const pauseDuration = 2 * time.Second
	c := startCluster(t)
	keys, connections := make([]string, 20), make([]net.Conn, 20)
	for index := range keys {
		keys[index] = c.createChannel(t, fmt.Sprint("c", index))
		connections[index] = c.dial(t, c.servers[2].Config.Listen.HTTP, true, "GET /healthz HTTP/1.1\r\nHost: test\r\n\r\n")
		require.Equal(t, http.StatusOK, readResponse(connections[index]).status)
	}
	require.NoError(t, c.servers[2].Pause())
	paused, cancel := context.WithTimeout(t.Context(), pauseDuration)
	defer cancel()
	isStarted := make([]bool, len(keys))
	var publishers sync.WaitGroup
	for index, key := range keys {
		_, err := io.WriteString(connections[index], formatHeader(fmt.Sprintf("PUT /v1/ingest/c%d/old/0%s", index, opaqueQuery), key, 1)+"x")
		require.NoError(t, err)
		publishers.Go(func() {
			time.Sleep(time.Second)
			url := fmt.Sprintf("%s/v1/ingest/c%d/new/0%s", c.servers[0].URL, index, opaqueQuery)
			isStarted[index] = isSuccess(c.client.send(paused, request{method: http.MethodPut, url: url, token: key, body: []byte("y"), headers: opaqueHeaders}).status)
		})
	}
	publishers.Wait()
	require.NoError(t, c.servers[2].Resume())
	require.Contains(t, isStarted, true, "no later broadcast started during the pause")
	for index, connection := range connections {
		if status := readResponse(connection).status; isStarted[index] {
			assert.Contains(t, []int{410, 503}, status)
			assert.Equal(t, http.StatusCreated, c.putSegment(0, keys[index], fmt.Sprintf("c%d/new/1", index), "z").status, "channel %d", index)
		}
	}
}

// The server has admitted the stream before its pause, and cuts the first segment after it.
func TestAPIStreamAbandonedBeforeItsFirstSegmentReplacesNothing(t *testing.T) {
	c := startCluster(t)
	key := c.createChannel(t, "a")
	stream, err := exec.Command("ffmpeg", strings.Fields("-f lavfi -i color=s=160x90:r=10:d=6 -c:v libx264 -g 20 -f mpegts -")...).Output()
	require.NoError(t, err)
	connection := c.dial(t, c.servers[2].Config.Listen.HTTP, true,
		"POST /v1/ingest/a HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer "+key+"\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n")
	require.Equal(t, http.StatusContinue, readResponse(connection).status)
	require.NoError(t, c.servers[2].Pause())
	_, err = fmt.Fprintf(connection, "%x\r\n%s\r\n", len(stream), stream)
	require.NoError(t, err)
	time.Sleep(time.Second)
	waitUntil(t, 10*time.Second, "the later broadcast starts", func() bool { return isSuccess(c.putSegment(0, key, "a/new/0", "y").status) })
	require.NoError(t, c.servers[2].Resume())
	assert.Contains(t, []int{410, 503}, readResponse(connection).status)
	assert.Equal(t, http.StatusCreated, c.putSegment(0, key, "a/new/1", "z").status)
}
