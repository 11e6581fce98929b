package audit

import (
	"bytes"
	"fmt"
	"net/http"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// A stream's connection outlasts the failure of any other server, and loses no frame. Of nine
// channels, each server owns some with a probability of 97%.
func TestAPIStreamsSurviveFailuresOfOtherServers(t *testing.T) {
	const streamCount, seconds, frameRate = 9, 40, 10
	c := startCluster(t)
	server := c.servers[0]
	var publishers sync.WaitGroup
	for index := range streamCount {
		name := fmt.Sprint("c", index)
		key := c.createChannel(t, name)
		output := [][]string{
			{"-f", "flv", server.RTMPSURL + "/live/" + key},
			{"-f", "mpegts", server.SRTURL + "?linger=2&streamid=" + key},
			{"-f", "mpegts", "-headers", "Authorization: Bearer " + key, server.URL + "/v1/ingest/" + name},
		}[index%3]
		input := strings.Fields(fmt.Sprintf("-v error -re -f lavfi -i testsrc=s=64x64:r=%d:d=%d -c:v libx264 -preset veryfast -pix_fmt yuv420p -g 20", frameRate, seconds))
		publishers.Go(func() {
			log, err := exec.CommandContext(t.Context(), "ffmpeg", append(input, output...)...).CombinedOutput()
			assert.NoError(t, err, "%s: %s", name, log)
		})
		publishers.Go(func() { assert.Equal(t, seconds*frameRate, c.countSourceFrames(t, name), name) })
	}
	time.Sleep(9 * time.Second)
	assert.NoError(t, c.servers[1].Pause())
	time.Sleep(5 * time.Second)
	assert.NoError(t, c.servers[1].Resume())
	time.Sleep(12 * time.Second)
	c.servers[2].Kill()
	publishers.Wait()
}

// countSourceFrames follows a broadcast to its end, and returns the frames that FFmpeg decodes from it.
func (c *testCluster) countSourceFrames(t *testing.T, channel string) int {
	var video []byte
	nextSequence, isEnded := 0, false
	for deadline := time.Now().Add(time.Minute); !isEnded && time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
		p, err := parsePlaylist(string(c.sendTo(0, request{url: "/hls/" + channel + "/source/index.m3u8"}).body), false)
		if err != nil {
			continue
		}
		for ; p.FirstSequence <= nextSequence && nextSequence < p.getNextSequence(); nextSequence++ {
			e := p.Entries[nextSequence-p.FirstSequence]
			assert.Zero(t, e.DiscontinuitySequence, channel)
			result := c.sendTo(0, request{url: "/hls/" + channel + "/segments/" + e.Segment})
			if result.status != http.StatusOK {
				break
			}
			video = append(video, result.body...)
		}
		isEnded = p.IsEnded && nextSequence == p.getNextSequence()
	}
	assert.True(t, isEnded, "%s has no EXT-X-ENDLIST", channel)
	probe := exec.CommandContext(t.Context(), "ffprobe", strings.Fields("-v error -count_frames -show_entries stream=nb_read_frames -of csv=p=0 -")...)
	probe.Stdin = bytes.NewReader(video)
	output, err := probe.Output()
	assert.NoError(t, err, channel)
	firstLine, _, _ := strings.Cut(string(output), "\n")
	count, err := strconv.Atoi(strings.TrimSuffix(firstLine, ","))
	assert.NoError(t, err, channel)
	return count
}
