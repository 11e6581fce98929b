package integration

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

const frameRate = 30

func (c *testCluster) startFFmpeg(name, arguments string, more ...string) *localcluster.Process {
	command := append([]string{testenv.RequireProgram(c.t, "ffmpeg")}, strings.Fields("-nostdin -loglevel warning "+arguments)...)
	return c.startProcess(name, append(command, more...)...)
}

// startPublisher sends a live test pattern with sound, for as long as the output accepts it. It returns
// once a server has accepted or refused the stream.
func (c *testCluster) startPublisher(output ...string) *localcluster.Process {
	c.t.Helper()
	previousCount := c.countAcceptedStreams()
	publisher := c.startFFmpeg("publisher", fmt.Sprintf("-re -f lavfi -i testsrc=size=320x180:rate=%d -re -f lavfi -i sine -pix_fmt yuv420p "+
		"-c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -g %d -c:a aac -b:a 32k", frameRate, 2*frameRate), output...)
	c.waitUntil("a server accepts or refuses the publisher", func() bool { return !publisher.IsRunning() || c.countAcceptedStreams() > previousCount })
	return publisher
}

func (c *testCluster) countAcceptedStreams() (count int) {
	for _, server := range c.GetServers() {
		count += strings.Count(c.readFile(server.LogPath), `msg="publisher connected"`)
	}
	return count
}

func (c *testCluster) publishRTMP(baseURL, streamKey string) *localcluster.Process {
	c.t.Helper()
	if strings.HasPrefix(baseURL, "rtmps:") {
		return c.startPublisher("-f", "flv", "-tls_verify", "1", "-ca_file", c.CAFile, baseURL+"/live/"+streamKey)
	}
	return c.startPublisher("-f", "flv", baseURL+"/live/"+streamKey)
}

func (c *testCluster) publishHTTP(baseURL, channel, streamKey string) *localcluster.Process {
	c.t.Helper()
	return c.startPublisher("-f", "mpegts", "-headers", "Authorization: Bearer "+streamKey+"\r\n", baseURL+"/v1/ingest/"+channel)
}

func (c *testCluster) sendRequestWithToken(method, address, body, token string) response {
	c.t.Helper()
	return c.sendRequest(method, address, body, "Authorization", "Bearer "+token, "Content-Type", "application/octet-stream")
}

// requireRefusal waits until a publisher has failed with the given text.
func (c *testCluster) requireRefusal(publisher *localcluster.Process, reason string) {
	c.t.Helper()
	c.waitUntil("the publisher is refused", func() bool { return !publisher.IsRunning() })
	require.Contains(c.t, c.readFile(publisher.LogPath), reason)
}

// sendSegment sends the same bytes for the same index, so that only the channel can make URIs differ.
func (c *testCluster) sendSegment(baseURL, channel, streamKey string, index int) response {
	return c.sendRequestWithToken(http.MethodPut, fmt.Sprintf("%s/v1/ingest/%s/first/%d?duration=4&source=1080p60", baseURL, channel, index),
		strings.Repeat(fmt.Sprint(index), 10_000), streamKey)
}

// uploadSegment retries after status 503, as every publisher must.
func (c *testCluster) uploadSegment(baseURL, channel, streamKey string, index int) {
	c.t.Helper()
	var answer response
	c.waitUntil("the server is available", func() bool {
		answer = c.sendSegment(baseURL, channel, streamKey, index)
		return answer.status != http.StatusServiceUnavailable
	})
	require.Contains(c.t, []int{http.StatusCreated, http.StatusOK}, answer.status, answer.body)
}

// playback describes a screen that shows each frame at its timestamp, starting with the first one.
type playback struct {
	position time.Duration
	// stall is the total time for which the next frame was due but not yet decoded.
	stall time.Duration
	// maxFrameInterval exceeds the frame duration if the player has skipped video.
	maxFrameInterval time.Duration
}

// startPlayer runs FFmpeg's HLS client and decoder on one variant of a multivariant playlist.
func (c *testCluster) startPlayer(masterURL string, variantIndex int) (getPlayback func() playback) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	c.t.Cleanup(func() { listener.Close() })
	c.startFFmpeg("player", fmt.Sprintf("-threads 1 -i %s -map 0:p:%d:v -fps_mode passthrough -enc_time_base 1:1000 -flush_packets 1 -f framecrc tcp://%s",
		masterURL, variantIndex, listener.Addr()))

	var mutex sync.Mutex
	var state playback
	go func() {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		defer connection.Close()
		var startTime time.Time
		var firstMilliseconds int64
		for lines := bufio.NewScanner(connection); lines.Scan(); {
			var milliseconds int64
			if _, err := fmt.Sscanf(lines.Text(), "0, %d,", &milliseconds); err != nil {
				continue // A comment.
			}
			if startTime.IsZero() {
				startTime, firstMilliseconds = time.Now(), milliseconds
			}
			position := time.Duration(milliseconds-firstMilliseconds) * time.Millisecond
			mutex.Lock()
			state.maxFrameInterval = max(state.maxFrameInterval, (position - state.position).Abs())
			// Like any player, the screen starts after it has buffered a little.
			state.position, state.stall = position, max(state.stall, time.Since(startTime)-position-time.Second)
			mutex.Unlock()
		}
	}()
	return func() playback {
		mutex.Lock()
		defer mutex.Unlock()
		return state
	}
}
