package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/resolver"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/push"
)

const streamKeyVariable = "SPARECAST_STREAM_KEY"

type pushFlags struct {
	servers        []string
	streamKeyFile  string
	caFile         string
	allowPlaintext bool
	loop           bool
	isTakeover     bool
	duration       time.Duration
	source         string
	bitrateMbps    float64
}

func newPushCommand() *cobra.Command {
	var settings pushFlags
	command := &cobra.Command{
		Use:   "push CHANNEL [FILE]",
		Short: "Publish an MPEG-TS file or a synthetic source to a channel",
		Long: "Publishes in real time, and retries each segment on the other servers until it is saved.\n" +
			"FILE is MPEG-TS with H.264 and AAC; - is standard input. Without FILE the source is synthetic,\n" +
			"which is not video and needs a cluster with the synthetic encoder.\n" +
			"The stream key is read from --stream-key-file or " + streamKeyVariable + ". SIGINT ends the broadcast.",
		Example: "  sparecast push demo match.ts --loop --server http://127.0.0.1:8100\n" +
			"  ffmpeg -i match.mp4 -c copy -f mpegts - | sparecast push demo - --server http://127.0.0.1:8100",
		Args: cobra.RangeArgs(1, 2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runPush(command, &settings, arguments[0], strings.Join(arguments[1:], ""))
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&settings.servers, "server", nil, "base `URL` of a server; repeatable (SPARECAST_SERVER)")
	flags.StringVar(&settings.streamKeyFile, "stream-key-file", "", "`file` that holds the stream key (or the key in "+streamKeyVariable+")")
	flags.StringVar(&settings.caFile, "ca-file", "", "`file` with the cluster's CA certificate (SPARECAST_CA_FILE)")
	flags.BoolVar(&settings.allowPlaintext, "allow-plaintext", false, "permit http:// servers off loopback, which exposes the stream key")
	flags.BoolVar(&settings.loop, "loop", false, "repeat FILE until stopped")
	flags.BoolVar(&settings.isTakeover, "takeover", false, "replace a live publisher, instead of waiting until it has ended")
	flags.DurationVar(&settings.duration, "duration", 0, "end the broadcast after this time (default: no limit)")
	flags.StringVar(&settings.source, "source", "1080p60", "format that the synthetic source declares")
	flags.Float64Var(&settings.bitrateMbps, "bitrate-mbps", 6, "bitrate of the synthetic source")
	return command
}

func runPush(command *cobra.Command, settings *pushFlags, channelName, path string) error {
	options, err := settings.buildOptions(channelName)
	if err != nil {
		return err
	}
	options.OnAttempt = newAttemptPrinter(command.OutOrStdout(), command.ErrOrStderr())
	broadcast, err := push.New(options)
	if err != nil {
		return err
	}
	for _, server := range options.Servers {
		resolver.PrefetchHost(server)
	}
	ctx := command.Context()
	if settings.duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, settings.duration)
		defer cancel()
	}
	if err = settings.publishInput(ctx, broadcast, path, command.InOrStdin()); errors.Is(err, mpegts.ErrNotMPEGTS) {
		return fmt.Errorf("file %q: %w; convert it on the fly: ffmpeg -i FILE -c copy -f mpegts - | sparecast push %s -", path, err, channelName)
	}
	return err
}

func (f *pushFlags) buildOptions(channelName string) (options push.Options, err error) {
	servers := cmp.Or(strings.Join(f.servers, ","), os.Getenv("SPARECAST_SERVER"))
	if servers == "" {
		return options, errors.New("no server: pass --server or set SPARECAST_SERVER")
	}
	options = push.Options{Servers: strings.Split(servers, ","), Channel: channelName, IsTakeover: f.isTakeover}
	if options.StreamKey, err = readCredential("stream key", "--stream-key-file", f.streamKeyFile, streamKeyVariable); err != nil {
		return options, err
	}
	transport, err := newTransport(options.Servers, cmp.Or(f.caFile, os.Getenv("SPARECAST_CA_FILE")), f.allowPlaintext)
	options.HTTPClient = &http.Client{Transport: transport}
	return options, err
}

func (f *pushFlags) publishInput(ctx context.Context, broadcast *push.Publisher, path string, standardInput io.Reader) error {
	switch {
	case path == "":
		size := f.bitrateMbps * 1e6 / 8 * media.TargetDuration.Seconds()
		if isInRange := size >= 1 && size <= media.MaxSegmentSize; !isInRange {
			return fmt.Errorf("--bitrate-mbps %v gives segments of %.0f bytes, expected 1 to %d", f.bitrateMbps, size, media.MaxSegmentSize)
		}
		broadcast.FetchTimeline(ctx)
		return broadcast.Run(ctx, &push.SyntheticSource{Source: f.source, SegmentSize: int(size), Seed: rand.Uint64(), NeedsParts: broadcast.AcceptsParts})
	case path == "-" && f.loop:
		return errors.New("--loop cannot repeat standard input")
	case path == "-":
		return broadcast.RunLive(ctx, standardInput)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil {
		return err
	} else if !info.Mode().IsRegular() {
		if f.loop {
			return fmt.Errorf("--loop cannot repeat %q, which is not a regular file", path)
		}
		return broadcast.RunLive(ctx, file)
	}
	var rewind func() error
	if f.loop {
		rewind = func() error {
			_, err := file.Seek(0, io.SeekStart)
			return err
		}
	}
	source, err := broadcast.NewStreamSource(ctx, file, rewind)
	if err != nil {
		return err
	}
	return broadcast.Run(ctx, source)
}

// newAttemptPrinter prints each saved segment, and each server's failure unless it repeats.
func newAttemptPrinter(output, diagnostics io.Writer) func(push.Attempt) {
	lastFailures := map[string]string{}
	return func(attempt push.Attempt) {
		_, isRefused := errors.AsType[*push.RefusedError](attempt.Err)
		switch {
		case attempt.Err == nil && attempt.Method == http.MethodDelete:
			fmt.Fprintln(output, "broadcast ended")
		case attempt.Err == nil && attempt.Method == http.MethodPut && !attempt.IsOpen:
			delete(lastFailures, attempt.Server)
			fmt.Fprintf(output, "segment %d saved as sequence %d by %s in %v\n",
				attempt.Index, attempt.Sequence, attempt.Server, attempt.EndTime.Sub(attempt.StartTime).Round(time.Millisecond))
		case attempt.Err != nil && !isRefused && !errors.Is(attempt.Err, context.Canceled) && lastFailures[attempt.Server] != attempt.Err.Error():
			lastFailures[attempt.Server] = attempt.Err.Error()
			fmt.Fprintf(diagnostics, "retrying: %v\n", attempt.Err)
		}
	}
}
