package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/push"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

const (
	// segmentSize is a quarter of a 6 Mbit/s source's, to keep the demo's disk use small.
	segmentSize = 750_000
	retryDelay  = 5 * time.Second
)

// createChannels replaces the stream keys of an earlier run, which are stored only as hashes.
// Channels with playable video get low latency, unless --set chooses the cluster's latency_mode.
func createChannels(ctx context.Context, client *admin.Client, options Options) (channels []admin.Channel, err error) {
	setsMode := slices.ContainsFunc(options.Overrides, func(assignment string) bool { return strings.HasPrefix(assignment, "latency_mode=") })
	for rank := 1; rank <= options.ChannelCount; rank++ {
		update := registry.ChannelUpdate{Viewers: new(1000 / rank), Disabled: new(false), StreamKey: new(registry.NewStreamKey())}
		if options.Encoder == encoder.KindFFmpeg && !setsMode {
			update.LatencyMode = new(channel.LatencyLow)
		}
		created, err := client.PutChannel(ctx, fmt.Sprintf("demo-%d", rank), update)
		if err != nil {
			return nil, fmt.Errorf("create demo channel: %w", err)
		}
		channels = append(channels, created)
	}
	return channels, nil
}

// publishChannel starts a new broadcast whenever one fails, until ctx ends.
func publishChannel(ctx context.Context, cluster *localcluster.Cluster, options Options, index int, channel admin.Channel, console *statusConsole) {
	// Staggered starts spread the jobs over the segment period.
	delay := media.TargetDuration * time.Duration(index) / time.Duration(options.ChannelCount)
	failureLog := rate.Sometimes{Interval: time.Minute}
	for attempt := 0; monotonic.Sleep(ctx, delay); attempt, delay = attempt+1, retryDelay {
		publishing := push.Options{Servers: cluster.GetURLs(), FirstServerIndex: index + attempt, Channel: channel.Name, StreamKey: channel.StreamKey, HTTPClient: cluster.HTTPClient}
		publishing.IsTakeover = attempt == 0 // From the broadcast of an earlier run, but not from a user who took over.
		publish := publishSyntheticSource
		if options.Encoder == encoder.KindFFmpeg {
			publish = publishTestVideo
		}
		broadcast, err := push.New(publishing)
		if err == nil {
			err = publish(ctx, broadcast)
		}
		if err != nil && ctx.Err() == nil {
			failureLog.Do(func() { console.printLine("%s stopped publishing, and retries: %v", channel.Name, err) })
		}
	}
}

func publishSyntheticSource(ctx context.Context, broadcast *push.Publisher) error {
	return broadcast.Run(ctx, &push.SyntheticSource{Source: "1080p60", SegmentSize: segmentSize, Seed: uint64(time.Now().UnixNano())})
}

// publishTestVideo publishes FFmpeg's test pattern. The pipe paces FFmpeg, and ends it if this process dies.
func publishTestVideo(ctx context.Context, broadcast *push.Publisher) error {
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
	source, err := broadcast.NewStreamSource(ctx, stream, nil)
	if err == nil {
		err = broadcast.Run(ctx, source)
	}
	cancel()
	_ = command.Wait() // The kill determines the exit status; diagnostics has the cause of an earlier exit.
	if diagnostics.Len() > 0 {
		err = errors.Join(err, fmt.Errorf("ffmpeg: %.300s", bytes.TrimSpace(diagnostics.Bytes())))
	}
	return err
}
