package main

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/benchmarks/internal/cputime"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/tools/bench/audience"
	"github.com/pocket-arena/sparecast/internal/tools/bench/fleet"
	"github.com/pocket-arena/sparecast/internal/tools/bench/runclock"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/report"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

// videoArguments make a stream of 6 Mbit/s in all, with a keyframe every 2 s.
const videoArguments = "-v error -f lavfi -i testsrc2=size=1920x1080:rate=60 -f lavfi -i sine=sample_rate=48000 " +
	"-c:v libx264 -preset ultrafast -g 120 -b:v 5600k -maxrate 5600k -bufsize 2M -x264-params nal-hrd=cbr -c:a aac -b:a 128k -t"

// outputArgumentsFunc returns the FFmpeg arguments that send a stream to a server.
type outputArgumentsFunc func(server *localcluster.Server, channel, streamKey string) []string

func getRTMPArguments(server *localcluster.Server, _, streamKey string) []string {
	return []string{"-f", "flv", server.RTMPURL + "/live/" + streamKey}
}

func getMPEGTSArguments(server *localcluster.Server, channel, streamKey string) []string {
	return []string{"-f", "mpegts", "-headers", "Authorization: Bearer " + streamKey + "\r\n", server.URL + "/v1/ingest/" + channel}
}

// measureStreams is measureSparecast with one FFmpeg process per channel in place of the load tool's
// publishers. Workers and observers are the load tool's.
func measureStreams(parent context.Context, o options, getOutput outputArgumentsFunc) (float64, error) {
	plan, err := loadPlan(o)
	if err != nil {
		return 0, err
	}
	videoPath := filepath.Join(o.dataDirectory, "video.flv")
	encode := exec.CommandContext(parent, "ffmpeg", append(strings.Fields(videoArguments), fmt.Sprint(plan.Duration.Seconds()), videoPath)...)
	if output, err := encode.CombinedOutput(); err != nil {
		return 0, fmt.Errorf("%v: %w: %s", encode, err, output)
	}
	cpus, err := localcluster.ParseCPUList(o.serverCPUs)
	if err != nil {
		return 0, err
	}
	cluster, err := localcluster.Start(parent, localcluster.Options{
		Binary: o.sparecastProgram, Directory: o.dataDirectory, GetServerCPUs: func(int) []int { return cpus },
	})
	if err != nil {
		return 0, err
	}
	defer cluster.Close()

	var routines sync.WaitGroup
	defer routines.Wait()
	ctx, fail := context.WithCancelCause(parent)
	defer fail(nil)
	clock, fetches := runclock.New(), new(fetchLog)
	workerOptions := fleet.Options{Plan: plan, PayloadScale: 1, Servers: cluster.GetURLs(), JoinToken: cluster.JoinToken, Clock: clock, OnError: fail}
	for index := range plan.Workers {
		workerOptions.Workers = append(workerOptions.Workers, &plan.Workers[index])
	}
	workers, err := fleet.New(workerOptions)
	if err == nil {
		routines.Go(func() { <-ctx.Done(); workers.Wait() })
		err = workers.Start(ctx)
	}
	if err != nil {
		return 0, err
	}
	observers, err := audience.New(audience.Options{Servers: cluster.GetURLs(), Clock: clock, Recorder: fetches})
	if err != nil {
		return 0, err
	}
	var renditions []string
	for _, rendition := range cluster.GetServers()[0].Config.Ladder {
		renditions = append(renditions, rendition.Name)
	}
	for index := range plan.Channels {
		name, server := fmt.Sprint("stream-", index), cluster.GetServers()[index%len(cluster.GetServers())]
		created, err := cluster.Admin.PutChannel(ctx, name, registry.ChannelUpdate{})
		if err != nil {
			return 0, err
		}
		start := media.TargetDuration * time.Duration(index) / time.Duration(len(plan.Channels))
		publisher := exec.CommandContext(ctx, "ffmpeg", append([]string{"-v", "error", "-nostdin", "-re", "-i", videoPath, "-c", "copy"},
			getOutput(server, name, created.StreamKey)...)...)
		routines.Go(func() {
			if clock.SleepUntil(ctx, start) {
				output, err := publisher.CombinedOutput()
				fail(fmt.Errorf("the publisher of %s ended early with %s: %s", name, fmt.Sprint(err), output))
			}
		})
		observer := observers.NewObserver(name, renditions)
		routines.Go(func() {
			if clock.SleepUntil(ctx, start+media.TargetDuration) {
				observer.Run(ctx)
			}
		})
	}

	var processIDs []int
	for _, server := range cluster.GetServers() {
		processIDs = append(processIDs, server.GetPID())
	}
	clock.Start()
	clock.SleepUntil(ctx, report.WarmUp)
	milliseconds, err := cputime.Measure(processIDs, func() error {
		clock.SleepUntil(ctx, report.WarmUp+o.duration)
		return context.Cause(ctx)
	})
	if err != nil {
		return 0, err
	}
	segmentCount := float64(o.rate) * o.duration.Seconds()
	return milliseconds / segmentCount, fetches.checkFetches(report.WarmUp, segmentCount)
}

func loadPlan(o options) (*scenario.Plan, error) {
	path, err := writeScenario(o)
	if err != nil {
		return nil, err
	}
	loaded, err := scenario.Load(path)
	if err != nil {
		return nil, err
	}
	return scenario.Expand(loaded, scenario.Options{Scale: 1})
}
