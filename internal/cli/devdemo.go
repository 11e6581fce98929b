package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/pocket-arena/sparecast/internal/admin"
	"github.com/pocket-arena/sparecast/internal/config"
	"github.com/pocket-arena/sparecast/internal/encoder"
	"github.com/pocket-arena/sparecast/internal/encoder/synthetic"
	"github.com/pocket-arena/sparecast/internal/localcluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/monotonic"
	"github.com/pocket-arena/sparecast/internal/publisher"
	"github.com/pocket-arena/sparecast/internal/registry"
)

const (
	// demoSegmentSize is a quarter of a 6 Mbit/s source's, to keep the demo's disk use small.
	demoSegmentSize = 750_000
	demoRetryDelay  = 5 * time.Second
	// demoLoad is the demand, as a share of all workers' capacity, that --demo-shedding aims for.
	demoLoad          = 0.65
	demoShortfallTime = 25 * time.Second
	// demoRecoveryTime leaves time after the 20 s for which a restore waits.
	demoRecoveryTime = 45 * time.Second
)

// createDemoChannels replaces the stream keys of an earlier run, which are stored only as hashes.
func createDemoChannels(ctx context.Context, client *admin.Client, channelCount int) (channels []admin.Channel, err error) {
	for rank := 1; rank <= channelCount; rank++ {
		update := registry.ChannelUpdate{Viewers: new(1000 / rank), Disabled: new(false), StreamKey: new(registry.NewStreamKey())}
		channel, err := client.PutChannel(ctx, fmt.Sprintf("demo-%d", rank), update)
		if err != nil {
			return nil, fmt.Errorf("create demo channel: %w", err)
		}
		channels = append(channels, channel)
	}
	return channels, nil
}

// publishDemoChannel starts a new broadcast whenever one fails, until ctx ends.
func publishDemoChannel(ctx context.Context, cluster *localcluster.Cluster, settings *devFlags, index int, channel admin.Channel, console *statusConsole) {
	// Staggered starts spread the jobs over the segment period.
	delay := media.TargetDuration * time.Duration(index) / time.Duration(settings.channelCount)
	failureLog := rate.Sometimes{Interval: time.Minute}
	for attempt := 0; monotonic.Sleep(ctx, delay); attempt, delay = attempt+1, demoRetryDelay {
		options := publisher.Options{Servers: cluster.GetURLs(), FirstServerIndex: index + attempt, Channel: channel.Name, StreamKey: channel.StreamKey, HTTPClient: cluster.HTTPClient}
		publish := publishSyntheticSource
		if settings.encoder == config.EncoderFFmpeg {
			publish = publishTestVideo
		}
		if err := publish(ctx, options); err != nil && ctx.Err() == nil {
			failureLog.Do(func() { console.printLine("%s stopped publishing, and retries: %v", channel.Name, err) })
		}
	}
}

func publishSource(ctx context.Context, options publisher.Options, source publisher.Source) error {
	broadcast, err := publisher.New(options)
	if err != nil {
		return err
	}
	return broadcast.Run(ctx, source)
}

func publishSyntheticSource(ctx context.Context, options publisher.Options) error {
	return publishSource(ctx, options, &publisher.SyntheticSource{Source: "1080p60", SegmentSize: demoSegmentSize, Seed: uint64(time.Now().UnixNano())})
}

// publishTestVideo publishes FFmpeg's test pattern. The pipe paces FFmpeg, and ends it if this process dies.
func publishTestVideo(ctx context.Context, options publisher.Options) error {
	size := "1920x1080"
	if runtime.GOMAXPROCS(0) < 4 {
		size = "960x540" // 1080p would need more CPU than the machine has.
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	command := exec.CommandContext(ctx, "ffmpeg", "-nostdin", "-loglevel", "error",
		"-f", "lavfi", "-i", "testsrc2=rate=30:size="+size, "-f", "lavfi", "-i", "sine=frequency=330:beep_factor=2:sample_rate=48000",
		"-c:v", "libx264", "-preset", "ultrafast", "-pix_fmt", "yuv420p", "-g", "60", "-b:v", "4M", "-maxrate", "4M", "-bufsize", "4M",
		"-c:a", "aac", "-f", "mpegts", "pipe:1")
	var diagnostics bytes.Buffer
	command.Stderr, command.SysProcAttr = &diagnostics, &syscall.SysProcAttr{Setpgid: true}
	stream, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	source, err := publisher.NewStreamSource(stream, nil)
	if err == nil {
		err = publishSource(ctx, options, source)
	}
	cancel()
	_ = command.Wait() // The kill determines the exit status; diagnostics has the cause of an earlier exit.
	if diagnostics.Len() > 0 {
		err = errors.Join(err, fmt.Errorf("ffmpeg: %.300s", bytes.TrimSpace(diagnostics.Bytes())))
	}
	return err
}

// calibrateDemoLoad returns the synthetic encoder's rounds_per_pixel that gives demoLoad on this machine.
func calibrateDemoLoad(ctx context.Context, settings *devFlags) (int, error) {
	const (
		frameCount = 240
		// maxLadderTime keeps the largest job well within its deadline.
		maxLadderTime = 3 * time.Second
	)
	probe, err := synthetic.New(synthetic.Options{RoundsPerPixel: 1})
	if err != nil {
		return 0, err
	}
	start := time.Now()
	for _, output := range media.NewDefaultLadder().Fit(media.Format{Width: 1920, Height: 1080, FrameRate: 60}) {
		description := encoder.Description{SourceSize: demoSegmentSize, Info: media.SegmentInfo{Duration: media.TargetDuration, FrameCount: frameCount}, Output: output}
		if _, err := probe.Encode(ctx, encoder.Request{Description: description, ReportProgress: func(float64) {}}); err != nil {
			return 0, fmt.Errorf("measure the synthetic encoder: %w", err)
		}
	}
	coreCount := min(settings.workerCount, runtime.GOMAXPROCS(0))
	targetSeconds := min(demoLoad*media.TargetDuration.Seconds()*float64(coreCount)/float64(settings.channelCount), maxLadderTime.Seconds())
	return max(1, int(math.Round(targetSeconds/time.Since(start).Seconds()))), nil
}

// cycleWorkers periodically pauses enough workers to cause a shortfall, but never the last one.
func cycleWorkers(ctx context.Context, cluster *localcluster.Cluster, console *statusConsole) {
	const coveredShare = 0.7 // Of the demand, by the remaining workers.
	workers := cluster.GetWorkers()
	for delay := demoShortfallTime; monotonic.Sleep(ctx, delay); delay = demoRecoveryTime {
		status, err := cluster.Admin.GetStatus(ctx)
		if err != nil || status.Capacity <= 0 {
			continue
		}
		remainingCount := int(coveredShare * status.Demand / status.Capacity * float64(len(workers)))
		paused := workers[min(max(remainingCount, 1), len(workers)-1):]
		console.printLine("Pausing %d of %d workers for %v", len(paused), len(workers), demoShortfallTime)
		for _, worker := range paused {
			_ = worker.Pause() // The user may have killed it.
		}
		if monotonic.Sleep(ctx, demoShortfallTime) {
			console.printLine("Resuming the workers; renditions return once capacity has been stable")
		}
		for _, worker := range paused {
			_ = worker.Resume()
		}
	}
}
