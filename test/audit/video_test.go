package audit

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

// videoSource is one kind of input. Its keyframes decide where slices can begin, and what they must decode first.
type videoSource struct {
	name      string
	frameRate float64
	arguments string
}

var videoSources = []videoSource{
	{"gop-2s", 60, "-g 120 -bf 2"},
	{"gop-4s", 60000. / 1001, "-g 239 -bf 0"}, // An odd number of frames in each segment.
	{"gop-8s", 30, "-g 250 -bf 3"},
	{"open-gop", 50, "-g 70 -bf 3 -x264-params open-gop=1"},
}

var videoFaultKinds = []faultKind{
	{"worker-crashes", scopeWorkers, (*injector).crashWorkersInTurn},
	faultKinds[0],
	{"worker-shortfall", scopeWorkers, (*injector).pauseHalfOfTheWorkers},
	{"graceful-restart", scopeServer, (*injector).restartGracefully},
}

// throttleScript lets the filter "realtime" make an encode as slow as its number of outputs, without using the CPU.
const throttleScript = `#!/bin/bash
exec ffmpeg "${@//OUTPUTS/$(grep -o OUTPUTS <<< "$*" | wc -l)}"
`

// Every frame must be in every published rendition once, at its source's time, although the workers
// are too slow for whole segments and fail in the middle of their slices.
func TestVideo(t *testing.T) {
	program := filepath.Join(t.TempDir(), "ffmpeg")
	require.NoError(t, os.WriteFile(program, []byte(throttleScript), 0o700))
	environment, size, workers := []string{ladderVariable}, "768x432", [][]string(nil)
	for _, speed := range []float64{0.7, 0.8, 0.9, 1, 1, 1.1, 1.2, 1.3} {
		workers = append(workers, []string{"--slots", "1", "--ffmpeg-program", program, "--ffmpeg-filter", fmt.Sprintf("realtime=speed=%g*4/OUTPUTS", speed)})
	}
	if *isFullSize {
		environment, size, workers = nil, "1536x864", slices.Repeat([][]string{{"--slots", "2"}}, len(workers))
	}
	cluster := openCluster(t, "ffmpeg", environment, workers)
	shared, stopTraffic := startTraffic(t, cluster)
	publisherContext, stopPublishers := context.WithCancel(shared.ctx)
	defer stopPublishers()
	var publishers sync.WaitGroup
	var channels []*channelClients
	frameCounts := make([]int, len(videoSources))
	h := &history{}
	for index, source := range videoSources {
		c := newChannelClients(shared, source.name, 2*index)
		c.history.IsProtected, c.bodies = index == 0, map[string][]byte{}
		c.createChannel(t, index%3)
		c.startViewers(shared.ctx)
		publishers.Go(func() {
			time.Sleep(time.Duration(index) * time.Second)
			frameCounts[index] = c.pushVideo(publisherContext, t, source, size)
		})
		channels, h.Channels = append(channels, c), append(h.Channels, &c.history)
	}
	shared.requests.Go(func() { shared.watchEconomy(t) })
	h.Faults = shared.runFaults(t, videoFaultKinds, channels)
	stopPublishers()
	requireReturn(t, "the publishers' end", publishers.Wait)
	time.Sleep(listingLimit)
	requireReturn(t, "reading all segments", func() { readAllSegments(channels) })
	stopTraffic()

	violations := make([][]violation, len(channels))
	var checks sync.WaitGroup
	for index, channel := range channels {
		checks.Go(func() {
			c := &videoChecker{channelChecker: &channelChecker{channelHistory: &channel.history, history: h}, t: t, bodies: channel.bodies, source: videoSources[index]}
			c.hasRecoveryPoints = strings.Contains(c.source.arguments, "open-gop=1")
			c.checkViews()
			c.checkListingTimes()
			c.checkFrames(frameCounts[index])
			violations[index] = c.violations
		})
	}
	checks.Wait()
	for _, worker := range cluster.GetWorkers() {
		log, err := os.ReadFile(worker.LogPath)
		require.NoError(t, err)
		assert.False(t, strings.Contains(string(log), "quarantined"), "an honest worker was removed: %s", worker.DescribeLog())
	}
	reportViolations(t, cluster, h, slices.Concat(violations...))
}

// pushVideo publishes with "sparecast push" until ctx ends. Each picture has its number in binary, as bars along its top.
// It returns the number of frames that the encoder has written.
func (c *channelClients) pushVideo(ctx context.Context, t *testing.T, source videoSource, size string) (frameCount int) {
	progressPath := filepath.Join(c.cluster.directory, source.name+".progress")
	width, _, _ := strings.Cut(size, "x")
	graph := fmt.Sprintf("testsrc2=s=%[1]s:r=%[2]g[picture];color=s=%[3]dx2:r=%[2]g,format=gray,geq='255*mod(floor(N/pow(2,X)),2)',scale=%[4]s:%[4]s/6:flags=neighbor[bars];"+
		"[picture][bars]overlay,format=yuv420p[out0];sine=r=48000[out1]", size, source.frameRate, barCount, width)
	encoder := exec.CommandContext(ctx, "ffmpeg", strings.Fields("-v error -f lavfi -i "+graph+" -c:v libx264 -preset ultrafast -coder 1 -threads 2 -crf 20 -maxrate 6M -bufsize 6M -sc_threshold 0 "+
		source.arguments+" -c:a aac -f mpegts -")...)
	encoder.Args = slices.Insert(encoder.Args, 1, "-progress", progressPath)
	// The encoder ends the stream, because an interrupted push may save a last picture without the B-frames before it.
	encoder.Cancel = func() error { return encoder.Process.Signal(os.Interrupt) }
	push := exec.CommandContext(t.Context(), binaryPath, "push", c.history.Name, "-", "--ca-file", c.cluster.CAFile)
	for _, server := range c.cluster.servers {
		push.Args = append(push.Args, "--server", server.URL)
	}
	push.Env = append(os.Environ(), "SPARECAST_STREAM_KEY="+c.streamKey)
	var err error
	if push.Stdin, err = encoder.StdoutPipe(); !assert.NoError(t, err) || !assert.NoError(t, encoder.Start()) {
		return 0
	}
	log, _ := push.CombinedOutput() // ProcessState has the outcome.
	assert.True(t, ctx.Err() != nil && push.ProcessState.Success(), "%s: %v: %s", source.name, push.ProcessState, log)
	assert.NoError(t, os.WriteFile(filepath.Join(c.cluster.directory, source.name+".log"), log, 0o600))
	_, _ = push.Stdin.(io.Closer).Close(), encoder.Wait() // An interrupted FFmpeg exits with 255.
	progress, err := os.ReadFile(progressPath)
	assert.NoError(t, err)
	for line := range strings.Lines(string(progress)) {
		_, _ = fmt.Sscanf(line, "frame=%d", &frameCount) // Other lines have other keys.
	}
	return frameCount
}

// watchEconomy requires that the unprotected channels have economy settings whenever a rendition is shed.
// Their count comes from the servers' next reports, so it follows a change of the line.
func (t *traffic) watchEconomy(test *testing.T) {
	descriptions, inOrderAt, wasInOrder := map[string]int{}, time.Duration(0), true
	for server := 0; sleep(t.ctx, ownershipSampleInterval); server = (server + 1) % len(t.cluster.servers) {
		_, result := t.sendTo(t.cluster.client, server, request{url: "/v1/status", token: t.cluster.AdminToken, timeout: time.Second})
		if result.status != http.StatusOK {
			if wasInOrder { // A failed request neither starts nor ends a violation.
				inOrderAt = t.getTime()
			}
			continue
		}
		status := decodeJSON[struct {
			Channels struct{ Live int }
			CutLine  struct {
				Description, Rendition string
				EconomyCount           int `json:"economy_channel_count"`
				ProtectedCount         int `json:"protected_channel_count"`
			} `json:"cut_line"`
		}](result)
		line := status.CutLine
		descriptions[line.Description]++
		if wasInOrder = line.Rendition == "" || line.EconomyCount >= status.Channels.Live-line.ProtectedCount; wasInOrder {
			inOrderAt = t.getTime()
		} else if t.getTime()-inOrderAt > shedChangeTolerance {
			test.Errorf("from %v to %v renditions were shed before economy settings were used: %s", inOrderAt, t.getTime(), line.Description)
			return
		}
	}
	test.Logf("the cut line had %d positions", len(descriptions))
}

func (i *injector) crashWorkersInTurn(*localcluster.Server) {
	for _, worker := range i.cluster.GetWorkers() {
		worker.Kill()
		require.NoError(i.t, worker.Start())
		time.Sleep(2500 * time.Millisecond)
	}
}

func (i *injector) pauseHalfOfTheWorkers(*localcluster.Server) {
	workers := i.cluster.GetWorkers()
	i.pause(20*time.Second, workers[len(workers)/2:]...)
}
